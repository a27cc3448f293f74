# V423: After the collectors are restored, a fetch puts doubt into a run that 0.6.0 stopped

Status: open, with no case
Found by: a model's test of 11b067f0.

## How it shows

0.6.0 plays a run in which a host is killed for 2 s, and `stop` ends it. The cluster is upgraded, and the run fetched. All collectors then get their backups of before the run.
Another fetch into the same directory turns its 10 `down` rows into `in_doubt`, three times of three. The verdict is `incomplete` before and after. Promises: D38, D146.

## Cause

By reading, 0.6.0 left no mark of where a stopped run ended. So the directory never counts as whole, and [takes the towers' word](V21-fetch-spoils-a-whole-directory.md) that the collectors have forgotten.

## Why it is open

No fix was built. Without that mark, the directory cannot show that it lacks nothing. Ignoring the towers' word could then prove a false gap.
The tester's script needs the earlier program, which the tests do not have.
