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

A few reads of the kernel's files whenever the operator links up.

## Test

Case KA19, and the tests of `Mustered`.

## The collectors' disks

Two collectors must have room for the reports, and a local run counts them too. The estimate is half a byte for each outcome, which is about seven times what a calm match takes.
`Mustered.TwoCollectorsMustHaveRoomForTheReports` and two tests of `Sizing` check it. Nodes that share a disk are each held against all of its free room.
