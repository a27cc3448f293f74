# V63: On a cluster whose hosts share cores with the back end, its restarts cost outcomes

Status: open
Found by: an independent tester, a model.

## How it showed

Three hosts shared two cores with the back end, with segments of 200 ms, a deadline of 100 ms and `--fit`. A tower, a member and a collector restarted in turn, and 2 to 4% of the outcomes were `missed`.

## Cause

By reading, a starting node outranks the receivers on its core, as in [S321](S321-a-short-cut-piles-waves-up.md). A local run moves its nodes to cores of their own, and `run --cluster` cannot.

## Fix

None was tried. A smaller crowd alone would not keep a node from taking a cohort's margin.

## Cost

None.

## Test

Case V63, which is expected to fail.
