# V6: A `kept` run whose hosts all said goodbye is never collected

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: it stays on the cluster, which the fix of T407 left. By reading, a fetch after the next run has begun frees it.
- Steps: SIGTERM to every host before the last segment. `run` says that it "may still be on air", and four later runs do not expire it.

## Cause

Only a host's batch of the last segment showed that a run had reached its end.

## Fix

A tower's last word shows it too, if no host owes a report.

A run that was stopped or replaced does not expire by itself either. That is as the manual says: its hosts never report the segments that were on air, so it is whole only once they are written off.

## Cost

None.

## Test

`tests/cases`, case V6.
