# L22: Where sizes vary, the multicast sender dies at the file's last segment

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

At `min_budget`, with `variation = 0.2`, a file of 247,000 bytes ended the sender with status 2 after all the rest had gone out.

## Cause

Every segment had the sizes of segment 0, which may be a peak. The last was a little smaller, so it was unforeseen, and had to keep the promises by itself.

## Fix

Each segment of a round has the sizes that the scenario foresaw for it, and the last is padded. Layers that the plan sheds carry no piece. That replaces the first cure of L5, which emptied such layers and so made more unforeseen sizes.

## Cost

A round's last segment is always full. Each different set of sizes is encoded once before the start.

## Test

`tests/cases`, case L22.
