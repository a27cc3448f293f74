# Z1703: Phones stay unplayed although stand-ins have the time for them

Status: fixed
Found by: a model's trial of full machines, with `bench/crowd-trial --machines 10 --kill 12`. No release had it.

## How it showed

Up to half of a dead host's phones were out for as long as it was, while the others had time left.

## Cause

A host offered room by the lowest of its last eight speeds, so that noisy timings would not move guests to and fro. On cores that share a neighbour, some dip is nearly always among those.
That caution costs nothing while others have room. When nobody has, it leaves phones unplayed.

## Fix

A beat also tells the host's *reserve*: what its present speed allows beyond that room. A collector deals to all the room first, and only the rest to the reserves. Guests play in the time
that their host's own phones leave, so one too many harms none of those.

These are the outcomes that nobody played in `stand_in_survey`, as the mean of 20 seeds, when a tenth of 100 hosts vanish. In brackets are the seeds in which a phone was out for over two segments.

| Room goes by | 80% full, timings within 10% | 83% full, within 10% | 80% full, within 20% |
|---|---|---|---|
| The lowest of eight, as before | 2,425 (1) | 5,640 (20) | 11,345 (20) |
| The present speed | 2,662 (12) | 3,697 (20) | 6,990 (20) |
| The median of eight | 2,591 (4) | 3,683 (19) | 7,395 (20) |
| The lesser of those two | 2,545 (6) | 3,496 (20) | 6,611 (20) |
| **The lowest, and then the reserve** | 2,397 (1) | 3,531 (19) | 6,468 (20) |

On real programs, one of four hosts with a core each was killed for 12 s, with 80,000 phones, beside other work. Four runs of each were made in turn:

| | Outcomes `down` |
|---|---|
| Before | 11,699, 104,970, 75,215 and 35,320 |
| With the reserve | 12,808, 10,785, 22,062 and 31,399 |

No phone missed in any. An earlier run with the reserve and 85,497 phones had 100,073 `down`. The trial with ten machines was not repeated.

## Cost

While room is short, guests move more often: 1.4 to 1.7 times as often in the last two columns.

## Test

`StandInCollector.GoesBeyondAHostsLowestRecentSpeedOnlyForWhatNobodyElseCanTake`.

## What remains

Timings that scatter by a tenth still leave full machines short. The reserve only shortens that.
