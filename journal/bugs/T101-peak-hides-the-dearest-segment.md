# T101: With varying sizes, `--fit` takes up to five times too many phones

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

With one segment 60% larger, `run` advised 62,000 phones in place of 12,000, and 52 to 55% of their outcomes were `missed`.

## Cause

Sizing timed only the largest segments. There the weak group gives up after the base, for 20 µs. In the others it decodes every layer, for 98 µs.

## Fix

Sizing [plays sample phones](../decisions/dearest-segments.md) to find the dearest segment.

## Cost

A smaller crowd where the larger did not fit, and the search before air time.

## Test

`DearestSegments/GeneratedRun.HasNoSegmentMuchDearerThanTheOneThatIsTimed`.
