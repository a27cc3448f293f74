# J150: A list of the lost packets is read as a list of arrivals

Status: fixed
Found by: the checker of old changes to tests, who is a model.

## How it showed

A column headed `lost_seq` that listed one outage read as no loss. Commit e74646b had dropped the test of this.

## Cause

Only flags had their heading checked against the format.

## Fix

Sequence numbers have it checked too. A list with no heading cannot be told.

## Cost

None.

## Test

`tests/cases`, case J150.
