# O54: A fetch that meets a full disk while it mends makes a directory's outcomes unreadable

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

One report in a directory was damaged, and the fetch that would mend it had 8 kB of room. `export` had given 140 rows, and now gave none.

## Cause

The damaged file was set aside before its successor held anything, and no reader looked there. `plans.db` was mended in the same order.

## Fix

A file of reports that is set aside stays among those that a verdict reads, until its salvage has ended and it gets its last name.
That holds for the collectors' files in a local run too. Plans are salvaged into a draft, which takes the file's name only when it is whole.

## Cost

None.

## Test

`tests/cases`, case O54. The full disk was not tried on `plans.db`.
