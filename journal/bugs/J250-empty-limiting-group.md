# J250: `sweep.json` has an empty `limiting_group` where `plan --json` has null

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

Where no group was promised anything.

## Cause

The sweep wrote the name as it stood.

## Fix

It writes null. The cell of `sweep.csv` stays empty.

## Cost

None.

## Test

`tests/cases`, case J250.
