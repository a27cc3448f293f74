# T511: `status` exits 4 though a run would start

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

After Ctrl-C a fault held a host. `status` called it out of reach, and the next run started. T309 is this together with
[T507](T507-stop-after-the-last-block.md).

## Cause

`status` did not ask the supervisors.

## Fix

It asks those of the silent nodes, and judges the cluster without the faults whose operator has gone, by the function that the trial uses.

## Cost

One more link for each silent node.

## Test

Case T511.
