# S100: A planted bug was caught only by luck

Status: fixed
Found by: a run of CI, after two that had passed.

## How it showed

The trial of `head-start-costs-the-lead` violated no rule. All 15,840 outcomes equalled the simulation, and no block was overdue.

## Cause

The test was wrong. In `brief_cuts_and_pauses` the head start is 0.8 s, so the patch left a block's last bundle 1.22 s of the lead's 2. The cuts last 1.15 s,
and the nearest ended 0.14 s before an opening. Only a fetch that took longer than that, as after a lost packet, exposed the bug.

## Fix

The bug is planted in a new schedule, `head_start_beyond_the_lead`. Its head start is 2.3 s, so the patched tower sends each block's last bundle 0.28 s after the opening,
however fast the machine is. All 15 blocks of its three hosts were overdue. The patch is as it was, and the true product must pass both schedules.

## Test

`tests/promises/test_planted.py`. [Margins of the fault tests](../measurements/test-margins.md) has the others.

## Still open, with no case

- As of c1d3c1c7, by reading, and not reproduced: Its cause is gone, and so is S102's: both planted bugs now show by arithmetic. But `released-early`
  needs a look within 4 ms, `sent-before-commit` shows in only 2 segments, and `overload` stops biting on a faster machine.
- Fix (not tried): Size `overload` from a timing, and force the two races.
