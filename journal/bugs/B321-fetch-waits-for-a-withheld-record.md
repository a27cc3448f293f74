# B321: With two empty collectors and the third down, a fetch waits for all of `--wait`

Status: fixed
Found by: an independent tester of the fix of [O61](O61-restored-collectors-prove-a-gap.md), who is a model.

## How it showed

After a calm run, two collectors returned on empty disks and the third stayed down. A fetch with `--wait=25` took 26 s, 2 times of 2, against 1 s before that fix. The verdict was right.

## Cause

By reading: both towers withhold their last record until all three collectors have answered, and a fetch waits for a tower's last word.

## Fix

A tower says that it withholds a record: see [M401](M401-fetch-while-a-collector-is-away.md). A fetch takes that for its last word, unless a gap is in doubt that the third collector could settle.

## Cost

None.

## Test

`tests/cases`, case B321.
