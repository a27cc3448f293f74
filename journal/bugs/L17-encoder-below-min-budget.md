# L17: Below `min_budget`, the default encoder gives a group up, and does not throw

Status: fixed
Found by: an independent tester of the library, who is a model.

## How it showed

With a `min_budget` of 571, the default encoder threw at 380 slots but not at 300. There the best phone of one
group got its target in 0 segments of 40.

## Cause

A run that does not fit has the policy of best effort, which eases the promises and drops lost causes. The
certificate of a single segment took what it allowed from that policy.

## Fix

Such a segment is planned from the policy of the smallest budget, which holds the promises as written. Only
the order of the slots is that of the run, since the air times follow from it.

## Cost

None.

## Test

`tests/cases`, case L17, and `PacketEncoder.RefusesWhatKeepsOnlyPromisesThatBestEffortHasEased`.
