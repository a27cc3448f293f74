# O52: Plans that towers give to a restored store stay there for good

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

All members were restored from a backup while a later run was on air. That run was fetched whole and expired, and its plans were never deleted.

## Cause

Towers commit their plans to the restored store, which has no key for the run. Only runs with a key were deleted.

## Fix

A start also deletes the plans of every expired run that has neither a key nor a record of deletion. Its serial is unknown, so
the record has 0. A run that was never whole keeps its plans, as any other does.

## Cost

Two more reads at a start, and one for each expired run that was lost without a trace.

## Test

`tests/cases`, case O52.
