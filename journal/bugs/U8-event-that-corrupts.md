# U8: An event that corrupts is said to cost nothing, and one in a mode to add no loss

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

A group had 186 misses during an event with `corrupt`, and was told "no phone missed its target". A `mode_loss` of 50% was "up to 0% more loss".

## Cause

Only `loss` and `rank` counted as the channel's doing, and an event's strength left out its modes.

## Fix

One rule, `corrupts()`, says whether a group's channel or an event on it corrupts packets in a segment. There, `failed` is the channel's: in an event's
cost, in the page's findings, and in the faults' costs, which knew of a group's `corrupt` but charged an event's to "No known fault". The strength is
that of the worst mode, and the page names the corruption beside it.

## Cost

A receiver that crashes while its channel corrupts is counted with the channel, since the outcome does not tell them apart. No verdict changes.

## Test

`tests/cases`, case U8. `AFailureIsTheChannelsOnlyWhereAndWhileThatCorrupts` in `event_costs_test.cpp`, and two tests of `tests/cli/test_report_page.py`.
