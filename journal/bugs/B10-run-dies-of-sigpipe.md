# B10: `run` dies if its log's reader goes after the first line

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

`run 2> >(head -1)` ended with status 141 before air time.

## Cause

The signal was ignored only from the rehearsal on. In 0.4.0 the page's HTTP library had ignored it a little earlier, as
a side effect.

## Fix

`run` ignores it from its first step.

## Cost

None.

## Test

`tests/cases`, case B10.
