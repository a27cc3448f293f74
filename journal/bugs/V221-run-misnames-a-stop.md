# V221: `run` blames a stop on the towers, or on another run

Status: fixed
Found by: an independent tester, a model.

## How it showed

After "The run was stopped", `run` printed "Perhaps off air". Stopped before air time, it said that another run had taken the cluster.

## Cause

It went on watching the air while it waited for reports, and had one message for both ways to lose the cluster.

## Fix

It stops watching once its run is stopped or replaced, and says which it was. That costs nothing.

## Test

`tests/cases`, case V221.
