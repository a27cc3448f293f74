# L63: With `skips`, an outage that begins in the file's first second vanishes

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 30 s read as under 0.5 s.

## Cause

A file may begin late in its first tick, and the fix of J90 excused the whole leap to the second.

## Fix

One tick is excused at most.

## Cost

Such an outage may come out up to a tick too short.

## Test

`tests/cases`, case L63.
