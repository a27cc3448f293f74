# J41: A trace under shared fades is slow to plan, and asks for far too many slots

Status: fixed
Found by: the fixers of the advice and of N7, who are models. The fix of N7 caused it.

## How it showed

Where the worst offset counts, as in measured-venue with 600 segments, `plan` gave no answer in 107 s of CPU under shared
fades of 40%. 0.4.0 took 9 s. Under fades of 5% it asked for 403 slots, where the trace alone needs 305.

## Cause

The proof knows only how many packets an offset leaves a layer. So it lets the fades strike only those, and adds up the
layers' failures. Under heavy fades that tripled the budget, and the search crept up to it with a proof at each step.

## Fix

Where that proof is over half of the limit, `FadedSweep` samples every offset, and the lower bound counts. Each frame of the
trace has 512 paths of the fades, or more. A layer's spare packets are counted for all of them at once, and change only when a
slot enters or leaves a loss. The paths do not lean, so a phone's failures are a count, whose margin needs no estimate of a variance.

| Option | Verdict |
|---|---|
| Take the packets left to lie as close together as they can | Not built. That seems worst only in convex order, which costs a factor of about e, and a layer's slots are uneven. |
| Bound the overlap by Markov's inequality, given the fades' count | By hand it gains a factor of three at best. |
| A usual certificate for each stretch of offsets | Not built. We put it at 24 s for each certificate. |
| Slide counters in memory, with fresh fades for each size | 0.85 s for each certificate of a run. No answer in 78 s. |
| Counters in registers, moves sorted first, and the same fades for all sizes | 0.45 s. With the mean steering the tables, `plan` took 45 s. |
| **The same, with two attempts at a budget for four** | Chosen. Later attempts had seldom differed. |

We had guessed that the proof's recursion was the slow part. It was the number of certificates: about 100 in one `plan`.
The search now shows the budget that it is trying.

## Cost

`min_budget` and CPU time of one run, on a busy machine, for measured-venue with 600 segments and fades of 100 ms. 0.4.0's is its
`peak_budget`, which rests on the mean offset.

| Fades | 0.4.0 | Before | Now |
|---|---|---|---|
| None | | 305 in 5 s | Unchanged |
| 5% | | 403 in 18 s | 346 in 29 s |
| 40% | 839 in 8 s | No answer | 839 in 34 s |

So it still takes four times as long as 0.4.0, and the time grows with the number of different sizes. Most of it goes to
attempts that fail. A first look at only the start that the proof ranks worst might dismiss those, and was not built.
A sample that would take over about a second for one size is not taken. So a `plan_for` above about 0.9999, or a trace of
many hours, still gets the loose proof.

## Test

`tests/cases`, case J41, `faded_sweep_test.cpp`, and `Certifier.BoundsEveryOffsetCloselyUnderHeavySharedFades`.
