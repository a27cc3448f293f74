# T102: Sizing ignores moves

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

Most of the crowd walked to a lossy concourse. `--fit` took 44,000 phones, and 8 to 21% of their outcomes were `missed`.

## Cause

The kinds of weather by which sizing chose segments knew no moves.

## Fix

Sizing [plays sample phones](../decisions/dearest-segments.md) to find the dearest segment.

## Cost

A smaller crowd where the larger did not fit, and the search before air time.

## Test

`DearestSegments/GeneratedRun.HasNoSegmentMuchDearerThanTheOneThatIsTimed`.
