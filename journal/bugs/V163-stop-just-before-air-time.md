# V163: A `stop` just before air time ends `run`, but its run airs

Status: fixed
Found by: an independent tester, a model.

## How it showed

`stop` came 0.1 s after the towers got a run, and said that none was on air. `run` exited with status 4, and the towers sent the run. The fix of V72 had caused it.

## Cause

`stop` claimed the supervisors but stored no blank run, and `run` had told the towers the time before it heard of that.

## Fix

With nothing on air, `stop` claims only a run that has aired. Storing a blank run lost: a tower that has forgotten an old run's time looks the same,
so a `stop` with nothing to do would need the store.

## Cost

None. As in 0.6.0, such a `stop` leaves the starting run alone, and says that it stopped none.

## Test

`tests/cases`, case V163.
