# O35: One unreadable sector in `node.json` or its copy ends a node for good

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

Reads of one label failed with `EIO`. The node and its supervisor ended with status 2, though the other label was sound.

## Cause

Only a label that could be read counted as damaged.

## Fix

A label whose sector is bad counts as damaged, and is written again from the other. Making `read_file` throw another error
for `EIO` was the wider cure. But the readers of a node's other small files rely on the present one to go on without them.

## Cost

None.

## Test

`tests/cases`, case O35.
