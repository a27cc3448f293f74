# A cap for the encoder

The figures here are from a study with an earlier planner, on tables of sizes that a script had cut. Those scripts were not kept.
The cap that the planner chooses has not been measured.

## The problem

Each segment must keep the promise by itself, so the largest sets the budget. On Kestrel Arena's crowd, football took 2,605 slots.
Shedding the peaks saves slots, but weakens the promise ([each segment](each-segment.md)). A broadcaster would cap the encoder, and
the planner did not say where.

## What the study found

A segment's need is nearly linear in its layers' source packets. A fit to 48 plans for that crowd gave

    slots = 0.7 + 5.287 K1 + 2.894 K2 + 1.925 K3 + 1.304 K4

Its error on plans that it had not seen was 0.55% rms, and 3.7% at worst. It predicted 2,595 slots for football. A packet of the
base costs four of the top layer, so a cap on the sum of the bytes would be the wrong limit.

With all layers of a segment shrunk alike to a cap on that sum:

| Cap | Segments cut | Bytes removed | Median and worst cut | `plan` then needed |
|---|---|---|---|---|
| 1,100 | 34.7% | 7.7% | 13%, 58% | 1,205 |
| 1,200 | 22.6% | 5.0% | 12%, 54% | 1,297 |
| 1,400 | 9.6% | 2.1% | 10%, 46% | 1,497 |

The planner asked for about 100 slots above the cap, though six extreme rows at 1,100 needed only 1,095 to 1,099 by themselves. The likely
cause was its 64 covers: a box around segments that lie on the cap has its corner above it. Covers are now cut until none raises the budget
([N27](bugs/N27-covers-raise-the-budget.md)). The picture's quality was not measured.

Sharing one budget among streams is the other way to flatten peaks. By the formula it saves 32 to 46% on different stretches of the
match, 6 to 9% on video that is already capped, and nothing where the peaks coincide. So the cap came first.

## The options

Only the last was written.

| Option | Verdict |
|---|---|
| Trust the linear rule, with a margin | A fit is no bound, and its worst error was 3.7%. |
| Certify the cap's corners, and infer what lies between | That takes a need which is convex in the packets. A small layer needs more spare packets for its size than a large one, so it is not. |
| Cover every size under the cap, in place of the run's covers | Sound, since fewer source packets never fail more. But the cap's face has one dimension fewer than the video has layers, and the covers for a given waste grow with that power. The run's own segments are fewer. |
| Cut first, and certify what is left like any video | Chosen. The weights only decide what is cut, so a bad weight costs bytes and never a promise. |

So the covers stay, since they are the certificate. A size that nobody foresaw gets one of its own in the library, and is cut further
if that fails.

## Choices within it

- **The weights** are the tables' packets for each source packet, at the smallest budget of the mean segment. They do not depend on
  the scenario's budget, so `min_budget` names a cap that is found again when it is used.
- **The cap is stored with the run,** as the spread is. A segment's sizes stay a pure function of the settings, so two towers cannot differ.
- **The highest cap is not always the best.** It puts the run at its smallest budget, with nothing left against bad luck. A low risk
  ranks above the bitrate, so the cap then falls, as far as `keep_bytes` lets it.
- **Rivals in `--compare` send the same cut video.** Else the layers' smallest budget would be for fewer bytes than theirs.
- **The ladder's buffer** is a fifth of a segment. Any split of the bytes between buffer and rate is safe, and no other was tried.
