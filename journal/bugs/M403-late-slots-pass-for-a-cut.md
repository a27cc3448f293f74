# M403: Slots that a failed feed brought late can pass for a cut

Status: open
Found by: a property test of absence, written for [zones](../zones.md).

## How it showed

With segments of 2 s, all collectors were dead while a host's feed failed. Both were back before the block's end. The host had every slot, some of them late, and its phones were `cut_off` for that block.
A miss that the lateness caused would be hidden, so a run can be falsely `kept`.

## Cause

A tower's record tells of the collectors only as a block's last slot leaves. So it vouches for collectors that were dead while the host heard nobody.

## Fix

None yet. A stricter rule on the same records would change stored verdicts, so the records must say more.

## Cost

None.

## Test

`tests/cases`, case M403, which is expected to fail.
