# B321: With two empty collectors and the third down, a fetch waits for all of `--wait`

Status: open
Found by: an independent tester of the fix of [O61](O61-restored-collectors-prove-a-gap.md), who is a model.

## How it showed

After a calm run, two collectors returned on empty disks and the third stayed down. A fetch with `--wait=25` took 26 s, 2 times of 2, against 1 s before that fix. The verdict was right.

## Cause

By reading: both towers withhold their last record until all three collectors have answered, and a fetch waits for a tower's last word.

## Fix

None was tried, for lack of time. We kept the fix of O61, since its bug was a false `kept`. Left to try: a tower says that it withholds a record, in a record of its own.

## Cost

None.

## Test

`tests/bugs`, case B321, which is expected to fail.
