# V163: A `stop` just before air time ends `run`, but its run airs

Status: fixed
Found by: an independent tester, a model.

## How it showed

`stop` came 0.1 s after the towers got a run, and said that none was on air. `run` exited with status 4, and the towers sent the run. The fix of V72 had caused it.

## Cause

`stop` claimed the supervisors but stored no blank run, and `run` had told the towers the time before it heard of that.

## Fix

`stop` stores a blank run unless the towers know their run to be over: see [V220](V220-stop-without-the-time.md).
At first it left the starting run alone, so as not to need the store.

## Cost

That of V220.

## Test

`tests/cases`, case V163.
