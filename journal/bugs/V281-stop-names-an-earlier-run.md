# V281: With a restored store and no tower, `stop` records the end on an earlier run

Status: fixed
Found by: an independent tester, a model.

## How it showed

The members were restored during a run, and both towers died. `stop` named the run before, and the stopped one got `off_air` rows.

## Cause

`stop` took the run from the store, and its end from the members' time, which was another run's.

## Fix

A member says which run's time it keeps. Only that run is dated by it, and `stop` names it if the store has lost it.

## Cost

None.

## Test

Case V281.
