# S4: A fault outlasts its run, and the cluster serves no other

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

After a run of 4 s with a fault of `for_s = 3600`, the next ended with status 4, since a host was out of reach.

## Cause

Only the order's own timer lifted a fault.

## Fix

The greeting of a later run (S3) lifts all faults. A run greets only once the store has given it a serial, which a fault of
two members would prevent. So a fault also ends with its own run's wait for reports.

We did not cut it off at the last deadline. A killed host would then return in time to report, and the verdict would differ from
that of the same scenario on one machine.

## Cost

None.

## Test

`tests/cases`, case S4.
