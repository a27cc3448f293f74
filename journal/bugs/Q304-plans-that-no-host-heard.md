# Q304: Once its plans have made room, a `kept` run is `incomplete` in every new copy

Status: fixed
Found by: an independent tester, a model.

## How it showed

All hosts were down for 4 s, and the run was `kept` after its replays. Once the store had dropped its plans, a new copy could not replay those segments.

## Cause

A fetch makes dropped plans again, and keeps each one whose digest a host has reported. No host had heard these.

## Fix

A tower's record of a segment has the digest of the plan that it sent. Runs that are already stored lack it.

## Cost

Nine bytes in each record.

## Test

`PlansHeard.IncludeOneThatOnlyATowerRecorded`.
