# Where the time goes

## The question

Five million of Kestrel Arena's phones are to run on 240 rented cores. How far is a rehearsal of that size from what those cores
could do, and what takes the rest: computing, a tail of slow hosts, or waiting?

One machine cannot tell. It holds a fifth of that crowd, its hosts share one processor and one neighbour, and its feed and reports never cross a network.
So this takes the target's own size: 48 hosts of 5 cores, and 9 machines for the operator and the back end.

We expect the hosts to be computing, with a tail that the slowest processor sets, and the crowd to be refused.

## The runs

Kestrel Arena had 970 slots, which is 0.5% above its smallest budget, and 60 segments of 1 s. Each host had 40 receivers. All machines were virtual,
with AMD EPYC cores of 2.6 GHz and GFNI, and were joined by tunnels with an MTU of 1,500. They ran in this order, and no outside judge recorded them.

| Program | Phones | Verdict | Missed deadlines | In 100,000 | Retried |
|---|---|---|---|---|---|
| 084e8ae8 | 2,500,000, which `--fit` chose | `kept` | 3,958 | 2.6 | 4,211 |
| 084e8ae8, **run A** | 5,000,000, forced | `kept` | 1,315,265 | 438 | 2,108 |
| 491e7f72 | 2,500,000 | `kept` | 361 | 0.24 | |
| 491e7f72 | 5,000,000, forced | `kept` | 1,897,166 | 632 | |
| 084e8ae8 | 2,500,000 | `kept` | 0 | 0 | 1,238 |
| 084e8ae8, **run B** | 5,000,000, forced | `kept` | 64,932 | 22 | 1,494 |
| 084e8ae8 | 5,000,000, forced, with 16 hosts destroyed after 25 s | `incomplete` | 165,940 | 55 | 735 |

The neighbours changed from run to run, so these are too few to rank the two programs.

## The table

Each cell has run A, and then run B. A segment's times are those of the median segment.

| | Took | Limit | Half of the hosts | 90% | The last |
|---|---|---|---|---|---|
| The whole command | 73.8 and 74.0 s | 61 s | | | |
| Machines are timed, from the command's start | | | 2.6 and 2.4 s | 2.8 and 2.5 s | 3.2 and 2.8 s |
| Hosts know the run and its time | | | 4.8 and 4.7 s | 4.9 and 4.7 s | 4.9 and 4.7 s |
| On air | 7.1 and 6.9 s | | | | |
| A segment's slowest bundle arrives, from its sending | | About 1 ms a hop | 15 and 15 ms | 30 and 27 ms | 54 and 48 ms |
| **A segment is played, from its opening** | | **270 ms** | **857 and 870 ms** | **1,250 and 1,065 ms** | **1,997 and 1,806 ms** |
| Its report is acknowledged, from its sealing | | About 3 ms | 68 and 68 ms | 71 and 71 ms | 83 and 80 ms |
| The verdict, from the last deadline | 5.8 and 6.1 s | | | | |

A's 1,997 ms is the deadline, at which its last hosts were cut short. The tails include the backlog of earlier segments: host-34's own segment needed about 1 s.
Of the 13 s beyond the limit, 1 s is planning and 2 s the timing of the machines. Then 4 s pass until the air time, of which the feed's lead is 2.
After the last deadline 2 s go to fetching and 4 s to judging, in which the operator's cores are about 80% idle.

| The hosts' cores | Phones and their host | Kernel and sending | Other programs | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Until 90% have played | 75% and 74% | 3.0% | 0.5% | 0.0% | 3.7% | 17% and 19% |

One phone's decode, with its cohort, took 2 to 3 ms, and 5 ms for the slowest 1%. An acknowledgement took 68 ms, and 320 to 372 ms for the slowest 1%.
A collector used 0.18 cores, a tower under 0.1, the operator 0.1 and a host's own process 0.04. The busiest relay sent 74 Mbit/s.

| Last most often | Segments | Phones a core | µs a phone | Stolen | Idle | Why |
|---|---|---|---|---|---|---|
| A: host-34 | 37 | 22,257 | 40.4 | 9% | 1% | A slower machine, with a full share |
| A: host-4 | 15 | 19,570 | 46.7 | 2% | 2% | A slower machine |
| B: host-30 | 21 | 15,010 | 46.3 | 25% | 5% | A slower machine, although it was dealt less |
| B: host-25 | 15 | 20,736 | 39.4 | 12% | 6% | Stolen time |
| The median host | | 21,950 and 21,514 | 36 | 2% and 1% | 21% and 20% | |

No host waited for the feed, which runs ahead by a second or more, and none for a disk. Cores are idle for 7% of each second's first 0.7 s, and for 50% to 70% of its last 0.2 s.
So they mostly wait for the next block, since a host that is done may not play another's phones. Where a backlog makes the spans up to the 90% overlap, that time counts twice.

### The limits

A rehearsal cannot end before its last deadline, at 61 s. What the hardware limits is a segment's work.

| A segment of 5,000,000 phones on 240 cores | µs a phone | ms |
|---|---|---|
| The floor of the code: 34,000 cycles for loads, products and the hash, at 2.6 GHz | 13 | 270 |
| `simulate` on all 48 hosts at once: 7.57 million outcomes a second | 32, from 21 to 42 | 660 |
| The CPU time of the rehearsal's hosts and receivers | 36 | 750 |
| The median host's wall time | | 860 |

The floor counts 7,200 hashed lines, 17,600 loads for XOR rows and 6,200 dense products, at the speeds of another processor. It takes each virtual core for a whole
one at its stated clock. We could see neither the real clock nor what shares a core. With XXH3 the floor was 43,000 cycles. The new checksum's assumes that a
carry-less product takes one cycle, and **it gained nothing on these machines**: `simulate` played 7.51 million a second at 491e7f72.

So the CPU time is 2.8 times the limit, and the median host's wall time 3.2 times. The wall time is also paced: receivers begin in waves, so no batch
took under 753 ms, and with half of the phones the median was still 755. Cheaper phones would show as a larger crowd, and not as a shorter time.

## What follows

1. **The machines are busy, so give each less to do.** The phone's own work is about nine tenths of the CPU that is used, and 2.5 times its floor.
   The back end, the network and the disks are far from full.
2. **A few slow machines have all the misses,** while the others idle for a fifth of the time. In run A one host had 77% of them. Its backlog only grew, so a head start
   cannot save it. Its timing had foretold that: the four hosts above were timed at 1.19, 1.33, 1.67 and 1.18 times the median, and ran at 1.18, 1.27, 1.65 and 1.19.
   But they were dealt 13% to 21% more load than the median, apparently since the dealer counts no machine as faster than the slowest tenth.
   So deal by the timing once phones can move to mend a wrong one. That has not been tried.
3. **`--fit` takes a third of what `simulate` sustains.** It chose 2,500,000, at which the cores are idle for 55% of the time. It must distrust every machine until phones can move.

We were right about the computing and the refusal. But the tail was not set by a slower kind of processor, since all were of one kind. Some machines stayed slow: host-4 had the dearest phones in all seven runs.
We first wrote that the slow ones had changed after their timing. A second model recomputed the page, and showed that they had not.

## The hard cases that it found

- Under about 50% of stolen time, whole receivers missed a segment while their host's others had time to spare. Those are the 3,958 misses at `--fit`.
  Lanes let a later segment pass an earlier one: [Z200](../bugs/Z200-a-lane-passes-a-receiver-over.md).
- With a third of the hosts destroyed, the verdict came 282 s after the last deadline. The operator's 8 cores had to [replay](../decisions/replay.md) the 60 million outcomes of the 80 lost cores.
  The run was `incomplete`, since the lost hosts left 4.3% of all outcomes in doubt.
- Now and then all hosts' acknowledgements take 300 to 420 ms at once, at one phase of 5 s within a run. With the lost hosts the slowest took 936 ms, and at 491e7f72 148 ms. We have not traced that.

## To measure again

Run `bench/sample-machine` on every machine during the rehearsal. Then give its output, and that of `build/bench/batch_times`, to `bench/where-time-goes`.
The times of the start are from the nodes' logs. The rate of `simulate` is the slope between 50,000 and 1,050,000 outcomes.
40,000 processes on 1,000 machines have no such table yet.
