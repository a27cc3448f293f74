# S7: A disk that is full for a moment keeps the store down for good

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

A member's disk was full for 3 s at its start. Its etcd then refused its flags at every start.

## Cause

`etcd --version` wrote to a file on that disk, and the empty answer was remembered and taken for 3.6.

## Fix

The answer goes to a file in memory, and only one that begins as a version is remembered. Any other, as when
that etcd is killed, ends the member, and its supervisor starts it again. That path was read and not run.

## Cost

None.

## Test

`tests/cases`, case S7. It needs a disk that can fill, so there is no smaller test.
