# The odds of a plan: exact layers, sampled overlap

## The problem

A promise is about a layer and all below it together, at a failure rate of 0.005. Under long fades
a 4% error in that rate moves the budget by 1%, and the search needs hundreds of evaluations within
a second.

## Joint failure

Adding the layers' exact rates is safe and costs nothing. On `long-fades.toml` with equal overhead
it needs 2,360 slots for 99.5% and 1,941 for 99%. The joint rate needs 1,648 and 1,399.

We built no exact joint recursion. Its state is a count for every layer: already 87 million steps
for Kestrel Arena's top two layers alone.

Three estimators on the same allocation (long-fades at its smallest budget), each from 4,096 paths,
200 times over:

| Estimator | Mean | Standard deviation |
|---|---|---|
| Plain paths | 0.005007 | 22.2% |
| Paths tilted towards loss | 0.004992 | 3.5% |
| Tilted paths for the overlap only, on exact layer rates | 0.005006 | 0.22% |

The last is worth 10,000 times as many plain paths. It gains less on small layers, which fail by
their own luck: 1.9% on layers of 10, 20 and 30 packets.

Paths are stored one bit each, 512 side by side. Drawing takes 160 ns a path of 1,650 slots, against
290 ns for the phones' own channel, which draws whole fades. The point is less that speed than that
one representation serves every channel, repeated packets included, at a cost that does not depend
on the number of fades.

The first version let the compiler split 512-bit words for narrower CPUs. AVX2 was then no faster
than SSE2: 121 and 123 ms for a further segment, against 67 with AVX-512. Written for each width
from one template, it took 88, 124 and 74 ms.

## The certificate

The first certificate sized its sample from the search's paths, and often drew its maximum, since a
good plan sits at its limit. It now doubles its paths until the bound decides, at 3.5 standard
errors for the repeated looks.

A unit test then saw it pass an allocation that just fails. We measured it on 23 allocations, each
judged 300 times against a limit just below its rate from 6 million paths. It passed 6 of 6,900.
With an allowance for samples that hold few failures it passed 3, against the 0.1% that it claims.
On layers of 10, 20 and 30 packets it passes 1 time in 500 at the limit, 22% of the time with 1% to
spare, and 499 times with 3%.

## Sparse rows

Failure of m rows on k unknowns. B and U are the two bounds that Khan and Chatzigeorgiou combine.

| Field | Density | k | m | B | U | Ours |
|---|---|---|---|---|---|---|
| 256 | 0.1 | 8 | 64 | 0.0140 | 0.0284 | 0.0094 |
| 256 | 0.1 | 50 | 80 | 0.319 | 0.0559 | 0.0109 |
| 256 | 0.25 | 38 | 38 | 0.985 | 0.0054 | 0.0053 |
| 256 | 0.15 | 30 | 33 | 0.984 | over 1 | 0.145 |
| 2 | 0.1 | 50 | 58 | 0.987 | 0.131 | 0.120 |

U counts vectors in the null space, so over GF(256) a matrix with two empty columns counts 257
times. Ours counts only minimal dependent sets. The first two rows are then the chance of an empty
column, which is a lower bound too.

We expected that to do for predictions. It did not where failure is common: on layers of 12 and 30
packets with too few repair packets, real decoders beat it by 2 to 6 points in 13 of 18 sparse
cases. Predictions for a user's density now eliminate random matrices wherever the bound is above
3%, and all 48 combinations of code and channel agree within 4 standard errors.

## Coefficients are shared

We first took the run's outcomes as independent. On random scenarios of 30 segments, a dense GF(2)
group then measured 0.0022 against a prediction of 0.0005, 39 standard errors away. Several with
small sparse layers were 5 to 13 away, in both directions.

Our first guess was a wrong probability, but the mean was right. All phones hear the same repair
rows, so one poor draw fails a crowd. With 2,000 segments and a hundredth of the phones, no group of
60 scenarios was more than 3.6 standard errors off.

Groups of 60 phones with a loss range can still stray by 14, since they may draw bad seats. With
hundreds of times the phones, the two that we reran agreed.

So `risk` now has a term for it. Two phones fail on the same dependency exactly when a phone that
heard the packets of both would. That gives the second moment of the share that one segment fails,
three phones give the third, and we match both with segments that are either fine or spoilt for a
fixed share. A plain code with no loss and no spare packet keeps 99.6% and breaks 11% of 30-segment
runs. The planner takes no sparse code whose bad draws could use up a promise's margin.
