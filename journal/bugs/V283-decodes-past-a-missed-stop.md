# V283: Acknowledged decodes vanish from a stopped run if the tower that went on has died

Status: fixed
Found by: an independent tester, a model.

## How it showed

A tower that was cut off with a host missed `stop`, sent six more segments and died. The host's decodes of those were in no output.

## Cause

Only a tower's record could show that a segment past the recorded end had aired.

## Fix

So does a host that heard its plan.

## Cost

Reports past the end are read once more.

## Test

Case V283.
