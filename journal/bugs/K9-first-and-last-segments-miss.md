# K9: An accepted run of 16,000 receivers missed in its first and last segments

Status: open
Found by: a review of the limits that earlier rounds admitted, by a model.

## How it showed

Release 0.3.0 accepted Kestrel Arena at 1,040 slots on 100 hosts of 160 receivers, on 32 cores. It missed 4,259 outcomes, all in the first and the last segment.

## Cause

Not confirmed here. Commit a9fce7b names two, in its `journal/late-work.md`. A receiver takes its page faults just before its first
deadline. And a host whose phones are done kills its receivers while its neighbours are still decoding.

## Fix

Sizing now charges these receivers 19 cores instead of 5 at a spread of 750 ms (H4). That still accepts the run, and rightly, since
its other segments were in time. Nothing else was tried, for want of a quiet machine on which a miss would mean anything.

Left to try, from that commit: receivers touch their memory before they say that they are ready, and a host keeps them until the last
deadline. With both, and its other changes, 25 hosts of 160 receivers missed nothing on eight cores.

## Cost

None.

## Test

`tests/bugs`, case K9, which scales the layout to the cores. It showed the bug in both of two runs on two cores, and in two of three on four.
In the third it could not tell, since the segments between missed too, on a busy machine. It has not been run on a quiet machine.

| Cores | Missed in the first segment | In the eight between | In the last |
|---|---|---|---|
| 2 | 712 | 112 | 0 |
| 2 | 677 | 7 | 0 |
| 4 | 1,587 | 1,186 | 0 |
| 4 | 1,529 | 3,211 | 0 |

So the first segment is the place to look. The last missed nothing in the four runs that we counted by segment.
