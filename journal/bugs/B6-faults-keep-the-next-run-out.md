# B6: An interrupted run's faults on two members keep every later run out

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A run paused two store members for 600 s and was interrupted. The next run failed with status 4, since the store did not
answer.

## Cause

A run lifted earlier faults by greeting the supervisors with its serial. The store gives that serial, and the faults
kept it down.

## Fix

The operator greets them before it asks the store, with an order that has no serial and only lifts faults. It greets
them again once it has one. Lifting faults as an operator ends was not enough, since one that is killed cannot.

## Cost

A run that then fails before air time has still lifted the faults of one that is on air.

## Test

`tests/cases`, case B6. In B6b the collectors are struck too.
