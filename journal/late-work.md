# Late work, and what `run` spends beyond `simulate`

Figures are from a Zen 4 virtual machine with GFNI. Builds on its other vCPUs made the same phone cost anything from 1 to 1.8 times
as much, from one minute to the next. So offline figures take the least time of each look over several trials. *Cores* is
sizing's figure for a million phones, from one core: the most that any stretch up to the deadline demands.

## The problem

The longest spread leaves 50 ms after a block's last slot. A Kestrel phone at 990 slots took 15 µs in `simulate`, yet a
million needed 45 cores. The goal was 25.5, which is 32 less the slack. And some runs that sizing accepted missed
outcomes in their first and last segments.

## The bottlenecks, in the order that they appeared

Each cell has µs a phone in a receiver, then cores.

| Step | Kestrel, 990 | Tight cell, 720 | Same average, 793 | Kestrel, 2,500 |
|---|---|---|---|---|
| `simulate` | 14.9 | 16.3 | 18.8 | 11.3 |
| At 239d2d6: 12 looks | 20.0, 45 | 20.7, 85 | 24.8, 159 | 15.1, 15 |
| Batches gathered from 1,024 phones | 19.9, 45 | 20.3, 85 | 25.4, 163 | 15.8, 16 |
| 32 looks | 24.5, 36 | 22.7, 60 | 32.3, 135 | 19.5, 20 |
| **Looks by the time left, cheaper waiting, no hurry before the last 800 ms** | **20.1, 34.5** | **23.2, 61** | **26.9, 121** | **14.2, 14** |

The last row follows 9062a30, which spread the source packets further. That took `simulate` to 14.4 and 12.1 in the first and last
column, and moved the cores by under 8%.

1. **Work waited for the next look.** The last gaps were 47, 86 and 111 ms, against 50, 97 and 183 ms left after them. A gap
   is now at most a quarter of that. A fixed number of looks was wrong both ways: with a margin of 900 ms, nine are plenty.
2. **Batches were nearly empty.** Only a few of 32 phones can decode a given layer at one look, and each batch copies the layer's
   strips. We expected most of the gain here, and at 12 looks there was none. Full batches keep that copying at 2% with 23 looks.
   4,096 phones at once gained 2% more, but hold a receiver four times as long.
3. **Looks that gain nothing.** A phone listed its lost packets before it found that it must wait: 0.4 µs a look with copies.
   It now stops at the first that it lacks, from the last.
4. **Hurrying with time to spare.** It counts unsent source packets as lost, and buys dense rows for them. At 2,500 slots that
   was all loss.
5. **The top layer itself.** This is the limit. 83% of the crowd get layer 4, which is half of the bytes. Its K-th packet
   comes 540 ms before the block's end, and most phones can solve it only in the last 350. Some 12 µs fall after that under every rule.

## What did not help

| Tried, on Kestrel at 990 slots | µs | Cores |
|---|---|---|
| Hurrying twice as early | 27.6 | 33 |
| At most one packet to spare for each that is lost, at any time | 25.5 | 33 |
| No trial peels: the count of spare packets alone decides | 19.7 | 34 |
| Hurrying by the expected number of dense rows, in six settings | 21 to 34 | 32 to 40 |
| Sending the source packets sooner: by a half or a quarter of the others | 22.4, 24.0 | 31, 33 |
| A note for each phone of the first slot at which it might gain ([patch](late-work-hints.patch), on 3c4f7f8) | 20.3 | 34 |
| No hurrying | 17.3 | 106 |

We suspected that sizing's formula was too gloomy, since a receiver that falls behind meets its phones later, with more packets
to spare. So we ran the passes against a virtual clock, and searched for the slowest core that keeps the deadline. It gave
33.0 where the formula gave 33.2, and was up to 15% lower in the tight crowds. At 2,500 slots it was 11 for 15 to 18. That
is not worth a search in every trial, so the formula stays. For the same reason we did not build an order of phones within a look:
all of them have the same deadline, and the cores are already busy without a break until it.

So a million at 990 slots do not fit 32 of these vCPUs with the longest spread. With all cores busy the trial gives 38 to 47. What does
help is the spread: 870 ms still keeps the promises at 990 slots and needs 26 cores by one core's speed, and 750 ms at 1,028 slots needs 22.

## The first and the last segment

- A receiver of 1,700 phones took about 900 page faults in the 500 ms before its first deadline, at 4 to 17 µs each, while its
  batch's programs grew. The trial never saw them, since its pilot had warmed the heap. Receivers now touch that memory
  before they are ready, which leaves 2 to 85 faults. For one phone it went from about 45 to 2.
- A host whose phones were all done killed its receivers at once, while its neighbours on the machine were still decoding.
  It now waits for the last deadline. We found this by reading, and did not isolate it in a trial.
- The trial played one receiver of 4,000 phones, whatever the real size. A receiver of one phone pays for each look alone: 330
  to 580 µs a segment, where the trial had counted about 20. It now plays up to 64 receivers of the real size. A receiver whose phones
  have finished no longer reads the headers again.
- Slots reach the ring in steps of 10 ms, which is a fifth of the margin. The formula now allows for it.

## In real time

Two to four cores unless stated, and 8 to 14 segments.

| Crowd | Load, as a share of what sizing accepts | Missed |
|---|---|---|
| Kestrel at 990 slots, twice; at 990 with 870 ms; at 2,500; under an event | 100% | None |
| Tight cell and same average, while builds came and went | 100%, by a trial of larger receivers | 0.4 to 26% |
| Eight runs of the examples and the event, with the final code | As accepted, or as `--fit` chose | None |
| 640 receivers of one phone, on three cores | Accepted | None |
| 960, and 1,280 | 165% and 225%, forced | 2.7% and 10%, mostly in the first two segments |
| 25 hosts of 160 receivers, 10,000 phones at 1,040 slots and 750 ms, on eight cores | 170%, forced | None |

So sizing errs on the safe side for receivers of a few phones. For the second row we sampled the cores. In the segments with misses, receivers had over 90% of the last 200 ms, and no other process was in
the way. The same work just took 38 to 41 µs a phone where it took 30 in others, and offline every segment costs the same within 5%. So the neighbours on the
physical cores had slowed them by more than the slack. Misses began at about 112% of what the formula allows at the speed of that moment. A
tight crowd has nothing in hand but that slack, since most of its work is due within 200 ms.

## Where `run` spends what `simulate` does not

CPU seconds for 40,000 Kestrel phones at 2,500 slots and 30 segments, on three cores. `simulate` took 20.8 before it and 18.2 after it.

| Process | Seconds | Share of a core on air |
|---|---|---|
| Receivers | 21.3 | 71% |
| The operator: planning, sizing, the report | 2.5 | 0.9% |
| etcd, three times | 2.0 | 4.8% |
| Towers | 1.6 | 3.7% |
| Hosts | 1.3 | 3.9% |
| Collectors | 0.7 | 1.5% |
| Store members | 0.7 | 1.4% |
| All, with 0.4 for the last half second | 30.5 | |

So `run` takes 1.56 times as much, and **the goal of 1.3 is missed**. There are two parts.

- The back end takes 0.16 cores whatever the crowd, which is a third of what 40,000 phones take. It is thirteen processes at one or two
  percent each: heartbeats, TLS, and a second stream to each host. No one part of it is worth removing.
- A phone costs more when it is played in looks: 1.16 times at 2,500 slots, 1.34 at 1,300 and 1.42 at 990, as medians of 21 alternating
  trials. At 990 slots, half of that is the waiting and half is hurrying.

| Crowd, 30 segments | `simulate`, s | `run`, s | Ratio |
|---|---|---|---|
| 40,000 at 2,500 slots | 19.5 | 30.5 | 1.56 |
| 160,000 at 2,500 slots | 61.2 | 84.4 | 1.38 |
| 40,000 at 990 slots | 18.8 | 40.1 | 2.14 |

The last row is worse than the trial foretells. Receivers that mostly sleep run the same hash loop up to 40% more slowly, and we take that for
cold caches. With 8, 4 and 2 receivers an outcome cost 32, 30 and 27.6 µs, and 99.9% were decoded within 40, 58 and 75 ms. We kept the
default, since two receivers at 2,500 slots take 268 ms.

A receiver with time in hand could also hurry less, and save up to a seventh. But it would learn that from calm segments, and then miss the
first peak, so we left it.
