# V25: A node cannot move to the machine that another has left

Status: fixed
Found by: an independent tester, a model.

## How it showed

tower-1 had moved away, and collector-1 with its old address exited 2: "share ports".

## Cause

A node's new place was held against the listed places of all others.

## Fix

Only its form is checked. Listening shows whether the ports are free.

## Cost

Ports that are really taken now give status 4, as they do for any other program.

## Test

`ClusterDirectory.LetsANodeMoveToWhereAnotherIsListed`.
