# J208: A dead host of a replaced run has rows for segments that never aired

Status: fixed
Found by: the fixer of the verdict, who is a model, from an earlier lead.

## How it showed

A host died, and its run was replaced by the next. The export had its phones as present and `in_doubt` up to the run's planned end, where the other host had no rows.

## Cause

Its successor closes the gap up to that end, since it cannot know when the run stopped.

## Fix

Beyond the last segment of which any node left a report, a gap is unreported like the other hosts' segments. The verdict was `incomplete`, and still is.

## Cost

None.

## Test

`tests/cases`, case J208.
