# T103: Sizing ignores an event's `mode_loss`

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

`--fit` took 58,000 phones, and 25 to 27% of their outcomes were `missed`.

## Cause

Sizing weighed an event by its mean loss, which leaves out the modes. So it passed for calm.

## Fix

Sizing [plays sample phones](../decisions/dearest-segments.md) to find the dearest segment.

## Cost

A smaller crowd where the larger did not fit, and the search before air time.

## Test

`DearestSegments/GeneratedRun.HasNoSegmentMuchDearerThanTheOneThatIsTimed`.
