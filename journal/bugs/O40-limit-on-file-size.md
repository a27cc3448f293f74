# O40: Under a limit on the size of files, commands die by a signal

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

Under `ulimit -f`, commands died by SIGXFSZ, where a limit of the machine must be named with status 4.

## Cause

The signal had its default action.

## Fix

It is ignored, so the write fails like one to a full disk.

## Cost

None.

## Test

`tests/cases`, case O40.
