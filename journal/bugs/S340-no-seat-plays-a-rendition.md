# S340: No seat plays a rendition above one that is not sent

Status: fixed
Found by: planning three renditions on an LTE carrier, before any release had SINR.

## How it showed

Half of the seats were promised rendition 3, and got it. Rendition 2 was not sent. `plan` gave both to 0% of the seats, and `--seats` gave every seat rendition 1.

## Cause

For a single seat, or a group of phones that are alike, the check of a promise asked only for the target's own rendition. Any higher one meets it too. The headrooms of such groups had the same fault.

## Fix

With renditions, the check takes the odds that predictions take.

## Test

`test_seats_play_a_rendition_above_one_that_is_not_sent` in `tests/cli/test_carrier.py`.
