# V73: A run that is stopped while both towers are dead plays on

Status: fixed
Found by: an independent tester, a model.

## How it showed

`stop` exited 0 at 6 s. `run` stayed, and the verdict had `off_air` rows for all 16 segments.

## Cause

Only towers passed a stop on, and they dated the end by when they heard of it.

## Fix

`run` hears of it from the supervisors: see [V72](V72-faults-after-a-late-stop.md). If no tower answers, `stop` asks the members which segment is on air,
and records the end with the collectors itself.

Letting `run` record it lost, since its machine may be gone. So did a mark by a supervisor, which any host's keys could make.

## Cost

None. Members that have restarted since the towers died know no run time, and the towers then date the end as before.

## Test

`tests/cases`, case V73.

## Still open, with no case

If the members have restarted since the towers died, the end is dated by the towers' return.
