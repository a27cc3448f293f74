# J13: A run with no tower's last record can never become whole

Status: fixed
Found by: an independent tester of the fixes, who is a model, as a lead from reading the code.

## How it showed

Both towers were lost on air with their disks, and every host reported. The run was collected, but never expired, even
after a write-off. The collectors kept its reports for good.

## Cause

A write-off counted only if some host owed a report.

## Fix

Any write-off now gives up the towers' last records too, as it already did when a host owed something. Without one the
run stays, since a tower may return with evidence.

## Cost

None.

## Test

`tests/cases`, case J13.
