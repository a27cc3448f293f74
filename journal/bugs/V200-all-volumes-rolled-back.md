# V200: After every node's volume is rolled back on air, segments that aired read `off_air`

Status: open
Found by: a model's reading of the fix of [KA37](KA37-all-nodes-restored.md), and then on processes.

## How it showed

As case KA37b, but each `progress` kept its birth, and its times agreed. Eight segments that had been played were `off_air` in a new fetch.

## Cause

No disk knows of those segments any more, and no file shows that it was rolled back.

## Fix

None is possible. Had the whole site lost power at the snapshot, and come back at the rollback, every disk would hold the same bytes and every clock would read the same.
Those segments are then truly `off_air`, and any rule gives both histories one verdict. To doubt both would take its true verdict from every power cut.

## Cost

The error is never a false `kept`. The run's own directory keeps what it had fetched.

## Test

`tests/cases`, case V200, which is expected to fail.
