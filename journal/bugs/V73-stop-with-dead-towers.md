# V73: A run that is stopped while both towers are dead plays on

Status: fixed
Found by: an independent tester, a model.

## How it showed

`stop` exited 0 at 6 s. `run` stayed, and the verdict had `off_air` rows for all 16 segments.

## Cause

Only towers passed a stop on, and they dated the end by when they heard of it.

## Fix

`run` hears of it from the supervisors: see [V72](V72-faults-after-a-late-stop.md). If no tower answers, `stop` asks the members which segment is on air, or else the hosts,
and records the end with the collectors itself.

Letting `run` record it lost, since its machine may be gone. So did a mark by a supervisor, which any host's keys could make.

## Cost

If the members have restarted too, `stop` waits up to 1.5 s for the hosts, and takes the latest segment that one names. If only one host answers, it can date the end too early,
which leaves the run `incomplete`. If no node that runs knows the time, nothing can date the stop, and the towers date it by their return.

## Test

`tests/cases`, cases V73 and V73b.
