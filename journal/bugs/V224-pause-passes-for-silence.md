# V224: After its own pause, `run` says that the run may be off air

Status: fixed
Found by: an independent tester, a model.

## How it showed

`run` stood still for 6 s, and then printed "Perhaps off air". The towers had sent every slot.

## Cause

It judged the air by the towers' last words, before its links to them had opened again.

## Fix

After a pause it gives the links 3 s, as its log of events does. True news of a gap comes that much later.

## Test

`tests/cases`, case V224.
