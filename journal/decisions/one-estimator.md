# One estimator over weighted cases

## The problem

A run of constant sizes had its own certifier, with the recursion as a control. Any other run had a second one, with strata and no control. Each had its own margin,
rule for stopping, treatment of corruption and proof on traces, and a fix to one did not reach the other.

## The design

A certificate sees only `Cases`: weights, the layers that each case needs, and a way to pick them. A phone's failure is a guess, plus a sample of what the guess lacks.
The guess is the recursion's for up to nine cases, and else 0. `Estimate::bound()` is the only margin.

| Choice | Rival | Why |
|---|---|---|
| Each look is a fresh sample, up to four times the last | Adding to one sample | Looks differ in their picks. The earlier ones are the smaller part of the work. |
| Variance from neighbouring rounds' differences, on at least 48 | The plain variance, on 32 | It serves ordered picks too. It has two thirds of the degrees of freedom. |
| Every phone of a mean has its own 48 rounds | Phones take turns, twice each at least | One bad spot among thousands would have had its variance from two rounds. |
| Placed segments are kept, up to 20 million slots | Batches of claims that share a pass | It removes two loops, and lets each claim stop by itself. |

Beside the new search, the budgets of eleven scenarios stayed or fell by up to two slots. That of full-match rose by one, to 1,199.

## What stayed apart

These were weighed on paper, and not built.

| Pair | Why they are still two |
|---|---|
| The walk over a trace's starts, and that over phases | The first takes each cell's highest failure. Of sampled stretches that is the higher of two noisy figures, in every segment of a start on their edge. The second sorts exact events, and a trace has too many. |
| The proof's slide along a trace, and the sample's under shared fades | One runs 64 offsets side by side, and the other 512 paths. The first would need a whole sweep for each of 160,000 paths. |
| Predictions by recursion, and by sample | Only the first is `exact`, and only the second is affordable for thousands of sizes. |

So the odds, samples, tables and certificates went only from 7,640 lines to 7,220. The aim was 4,700.

## Time

Planning all of football, drawing chains takes 17%, the recursion 10% and counting 8%. Exponentials took another 7%, and each new sampler took eight for every count of
losses. It now takes sixteen for 32 counts.
