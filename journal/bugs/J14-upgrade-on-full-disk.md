# J14: A node that is upgraded on a full disk does not start

Status: fixed
Found by: an independent tester of the fixes, who is a model, as a lead from reading the code.

## How it showed

A collector with a label of format 3 and a full disk exited at each start: no space for `node.json`. Its reports were
out of reach.

## Cause

Labels were replaced by a new file, and the second one is new in format 4. Both need a free block.

## Fix

If that fails, a label that exists is overwritten in place, where it fits in one sector. One that does not exist waits
for a later start, provided that the other was sound. Starting under the old label was no option, since an earlier
release could then open newer files.

## Cost

Until there is room the label has no copy. A file system that copies on write may refuse the overwriting too.

## Test

`tests/cases`, case J14.
