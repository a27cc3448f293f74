# J122: A tower takes another run's plans on its disk for its own

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A backup of a running tower had the `plans.db` of one run and the `run.json` of the next. Restored from it, the tower stayed off
air for those segments, and never asked the store for their plans.

## Cause

It checked each file, but not that the two belong together.

## Fix

Plans of another run count as damage, so the tower starts empty and takes its settings and plans from the store.

## Cost

None.

## Test

`PlanCacheTest.PlansBesideAnotherRunsSettingsCountForNothing`. It has no case in `tests/cases`.
