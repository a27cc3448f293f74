# Q805: Joined captures lose the outages between their files

Status: fixed
Found by: an independent tester, a model.

## How it showed

Five files of `tcpdump -G` had an outage of 8 s at each change. With `--joined`, a loss of 12.6% was read as 2.2%.

## Cause

Each file's losses were worked out alone, and then put end to end.

## Fix

[Z2500](Z2500-outages-between-pieces.md) had mended this for files in their order. The packets of all pieces are now put in the order of their times before any number is read, so a ring may begin anywhere.
It costs nothing.

## Test

`ATrueChannel` cuts each capture into a ring of up to five files. Case Z2500 has the plain order.
