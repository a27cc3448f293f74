# U7: The sentence on `video_headroom` leaves out that it is for this plan

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

`plan` said that every group keeps 99% with all layers at up to 1.18 times their size. Video of that size,
planned anew with best effort, broke.

## Cause

The figure is for this budget and these prices, and the sentence did not say so.

## Fix

It says that this plan keeps the groups if the layers turn out larger, and that a scenario of that size is
planned anew. The figure was right.

## Cost

None.

## Test

`tests/cases`, case U7, and the test of the text in `tests/cli/test_plan.py`.
