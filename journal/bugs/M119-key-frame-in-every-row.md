# M119: Counts hide a key frame that every row has

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Each row had a key frame of 60 packets, and 29 frames of about 3. All outages fell between key frames. They lasted 400 ms and were
replayed as 326 ms at most, so the plan took 127 slots for 135. This is what the fix of [M115](M115-key-frames-in-counts.md) leaves.

## Cause

Counts do not say when in a row its packets were sent, and without times they do not say how long the row was.

## Tried first

No reader can tell. Each of these files is byte for byte the honest log of two walks, which need different budgets.

| File | One walk | The other, which we read |
|---|---|---|
| Every row sends 199, and one loses 40 | A packet each 10 ms and a key frame of 100: 400 ms | A packet each 5.03 ms: 201 ms |
| 100 rows of 100, 50 of 200 and 100 of 100, with `interval_ms = 1200`. One loses 40 of 200. | Polls of 1 s, 2 s and 1 s: 400 ms | Polls of 1.2 s, and a rate that doubles for a minute: 240 ms |

Any reader gives both walks one answer. The only reading that is never too small takes every row with a loss for dead: one lost packet
may be all that was sent between two key frames. That would refuse nearly every log of counts. These are the smallest budgets for 800 kbit/s,
from 300 rows of a steady 200 packets a second:

| Loss | As it is read | Every row with a loss is dead |
|---|---|---|
| 18 outages of 400 ms | 129 | 211 |
| 0.1%, scattered | 102 | No plan |
| 2%, scattered | 106 | No plan |

A refusal cannot single out such a file either. It would meet every log of counts, also those from the manual's own iperf3 command, until its owner
set a key to say that the stream was steady. So `docs/traces.md` says what a log needs.

## Fix

The refusal after all, since a plan that is too small costs more than a key. Counts are refused if some row lost a part of its packets, or lost
more than a mean row has and no time shows its length. `even_rows = true` gives the old reading. `slowest_rate` gives a bound: L lost packets last
at most L / rate, and no longer than their row. Without times, a row may last as long as its packets take at the mean rate.

## Cost

Nearly every trace of counts needs one more key.

## Test

`tests/cases`, case M119, and `SlowPace.*`, which has both files of the table.
