# KA19: On a cluster, `run` checks neither memory nor disks

Status: fixed
Found by: reading the manual, by a model.

## How it showed

A host with 20 MB free was given a run that needs several times as much.

## Cause

Nodes did not tell what they had free.

## Fix

Each node tells what is free under each limit on its memory, what it holds already, and its free disk. The nodes under one limit must fit it together.
Two store members must have room for the plans. The estimate now also counts the cohorts of receivers with many phones, and the lead that a tower holds.

## Cost

A few reads of the kernel's files whenever the operator links up. The collectors' disks are still not counted.

## Test

Case KA19, and the tests of `Mustered`.

## Still open, with no case

`run` accepts a run whose reports will not fit the collectors' disks. This was not reproduced.
