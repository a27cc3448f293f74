# N10: At `peak_budget`, a tenth of the segments do not keep `plan_for`

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

With 200 segments of small layers and `loss = 0.43, burst_packets = 2`, 20 segments failed plainly more than
0.5% at `peak_budget`. The worst failed 2.4%.

## Cause

At most 14 segments were certified, and only for the promises that steer. The others went by the tables, which
can be five times off for a few packets. `peak_budget` was also given with no certificate of the run, and
could be raised to one above the budget with none at all.

## Fix

Every segment is sent in the slots of one of at most 64 covers, and each cover is certified for every promise.
`peak_budget` is a budget at which that and the certificate of the whole run have both passed. See
[each-segment.md](../decisions/each-segment.md).

## Cost

The case keeps its 74 slots, and full-match its 3,456. A run with over 64 different sets of packet counts has
dense codes in its promised layers from `peak_budget` on, so it decodes more slowly. By how much was not
measured. On Kestrel Arena with 5,400 varying segments in 1,250 slots, the covers cost 0.45% of the bitrate.

## Test

`tests/cases`, case N10, and `tests/core/planner/run/each_segment_test.cpp`.
