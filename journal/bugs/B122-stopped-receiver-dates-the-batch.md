# B122: Without the operator, one stopped receiver takes the layers of its host's other phones

Status: fixed
Found by: an independent tester of J34's fix, who is a model.

## How it showed

The operator was gone, and each hop took 30 ms. One receiver of a host in the second tier was stopped for 4 s. The other's phones
had decoded early, and were `in_doubt` with layer 0.

## Cause

A batch was dated by its slowest receiver, so by the deadline itself. A reading that has come down the tree is looser than the 50 ms that this leaves.

## Fix

A batch is dated by its last decode that gave a layer, if that is earlier. Decodes are timed on the block's clock, which may
have leapt since. So the host converts them by the earliest form of that clock, which can only make them look later.

A phone that truly decodes within a reading's looseness of its deadline still puts its batch in doubt. The tester saw that once,
with `spread_ms = 950` and no operator. Judging phone by phone would need each one's time in the batch.

## Cost

None.

## Test

`tests/cases`, case B122. `TimelinessTest.AReceiverThatNeverFinishesLeavesTheOthersTheirSlack`.
