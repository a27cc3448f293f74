# Drawing a phone's losses

A whole phone-segment of Kestrel Arena may cost about 20 µs, with decoding and hashing. One random
number for each of its 2,500 slots takes 5.4 µs of that, so the channel had to be drawn another way,
and still be exactly the chain that the planner computes with.

All figures are microseconds for one segment of 2,500 slots at 20% loss: the best of 7 rounds of
20,000 draws, on one core of a shared Xeon with AVX-512, built with `-O3` and no `-march`.

## Chains

Two ways were built.

- **A stay at a time.** Draw how long each state lasts, and set the slots of the bad stays. For
  `burst_ms` the stays are drawn in continuous time, so air windows need no care of their own, and
  a phone keeps the same fades when the budget changes. A stay costs a logarithm, about 35 ns.
- **A word at a time.** Draw two words of biased bits, "bad if the last slot was good" and "bad if
  it was bad", and resolve all 64 slots with a prefix scan. The cost does not depend on the bursts.

| Channel | Slot by slot | Stays | Words | Chosen by cost |
|---|---|---|---|---|
| independent | | | 1.04 | 1.04 |
| `burst_ms = 100` | | 0.30 | 2.26 | 0.31 |
| `burst_ms = 20` | | 0.90 | 2.29 | 0.91 |
| `burst_ms = 8` | | 1.83 | 2.29 | 1.90 |
| `burst_ms = 5` | | 2.72 | 2.29 | 2.30 |
| `burst_ms = 1` | | 13.24 | 2.30 | 2.30 |
| `burst_ms = 100`, air 20 of 80 | | 0.51 | 4.91 | 0.52 |
| `burst_ms = 2`, air 20 of 80 | | 16.63 | 4.91 | 4.93 |
| Gilbert-Elliott 0.002, 0.004, 0.05, 0.5 | | 1.45 | 3.19 | 1.39 |
| any two-state chain | 5.40 | | | |

Neither wins everywhere, so both stayed. The expected number of stays picks one. It is a function
of the scenario alone, so every machine picks alike. The guess of one stay to 48 slots was made
before measuring; the true crossing is near 40, and the difference is under 0.4 µs.

There is no vector version. Kestrel Arena's groups all take the stays, at well under 1 µs, and each
instruction set would have had to give the same bits.

## Traces

The first replay walked the trace's runs, by analogy with the stays. That was a wrong guess. A
trace recorded at the rate of the slots has hundreds of runs in a segment, and each cost several
divisions.

| Trace, 20% independent loss | By runs | Slot by slot, in fixed point |
|---|---|---|
| a packet every 10 ms | 1.89 | 3.22 |
| a packet every 0.4 ms | 29.56 | 3.22 |

Slot by slot is the less code, and has no bad case. The walk by runs is in
`channel-trace-runs.patch`.

At first a list of files was joined into one loop. That hid a venue's worst spot, so each phone now
replays one of them. [The channel that runs on](channel-over-time.md) also brought the walk by runs
back, for coarse traces alone.
