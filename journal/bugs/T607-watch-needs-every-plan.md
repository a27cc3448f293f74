# T607: `watch` writes nothing if a segment had no plan

Status: fixed
Found by: an independent tester, a model.

## How it showed

After an outage of the store, it exited with 2 and wrote no file.

## Cause

It replayed every segment, and a replay needs a plan.

## Fix

It reads the record first, and replays only segments in which the phone had a layer. Where there is no plan, `explain` gives the record alone.

## Cost

None.

## Test

`tests/cli/test_import.py`, `test_a_segment_with_no_plan_is_black`, and `tests/cli/test_explain.py`, `test_a_segment_without_a_plan_still_shows_its_record`.
