# J123: A run goes off air while the store is rebuilt from the plans of a day

Status: fixed
Found by: the model that fixed K6. That bug's case reads only a metric, which the fix changes too.

## How it showed

All members restarted during a run, with 86,400 plans in their ledgers. Every segment beyond `plan_ahead` was off air.

## Cause

That of [K6](K6-long-rebuild.md).

## Fix

That of K6.

## Cost

None beyond K6's.

## Test

`tests/cases`, case J123.
