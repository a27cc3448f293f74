# M506: Under `ulimit -v` of 8 GiB no member starts

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

etcd died at each start, and the message did not name the limit.

## Cause

With its quota off, etcd maps 10 GiB for its database.

## Fix

Only the quota sets the size of that map. Under a limit below 12 GiB, etcd gets a quota that leaves it 2 GiB for the rest. The news of
its death names any limit.

## Cost

Under such a limit the store can fill up: at 5.4 GiB under a limit of 8, and at 230 MiB under one of 2.

## Test

`tests/cases`, case M506.
