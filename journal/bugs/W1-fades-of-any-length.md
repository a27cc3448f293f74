# W1: `plan` says that fades may be any length, and fades of 250 ms break the promise

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

For a group that loses under 1%, the headroom of `burst_ms` was null, and the page said "256× or more". Fades
of 250 ms broke the run.

## Cause

The share is not monotonic in the length of fades. Very long ones are rare, and cost only the mean loss. The
bisection returned at once when the longest held.

## Fix

The search steps up from the present length by factors of 1.41, and bisects the first step that fails. The
case gives 70 ms. For a range of losses it now takes the same mean as the prediction, and not 4 or 12 fixed
seats.

## Cost

Up to 16 more evaluations for each group. `plan` of kestrel-arena took 4.4 s of CPU for 3.9, with the other
changes to the means.

## Test

`tests/cases`, case W1, and `Headroom.EndsAtTheFirstFadesThatFailThoughFarLongerOnesAreTooRareTo`.
