# O32: A host whose disk was full for a moment between runs refuses every later run

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host erased an old run while its disk was full. With room again, every `run` still ended with "the disk is full".

## Cause

Any failed job became the archive's trouble, but only a commit or an opening ended it. Between runs a host makes neither,
and a failed erasure was never tried again. A failed read had the same effect.

## Fix

After a failed erasure or read, the archive erases what is left every 500 ms until that works, and then ends the trouble.
The trouble of a failed commit still lasts until one succeeds. A run that gets a new report meanwhile is not erased, since
that report may have been acknowledged.

## Cost

None.

## Test

`tests/cases`, case O32. `Collectors.AnErasureThatAFullDiskRefusedIsDoneLaterAndEndsTheTrouble`.
