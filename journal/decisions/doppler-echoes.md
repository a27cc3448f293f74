# Packets in step with the Doppler period

[True fading](true-fading.md) has since replaced the chain, which only stored runs still meet.

## The problem

With a line of sight, the power follows the scattered field. Its correlation J0 has an *echo* after each Doppler period, which dies away
only as a square root. The [chain](sinr.md) has forgotten its state by then. Packets that met those echoes failed up to 7% of their blocks
where 0.5% was planned ([S142](../bugs/S142-packets-in-step-with-doppler.md)).

"A layer with over 1.1 packets in a period is clear" was a wrong guess ([S430](../bugs/S430-dense-layers-in-step-with-doppler.md)).

## How it was measured

A program outside the product drew 1,000,000 exact Gaussian paths with Clarke's correlation through the logistic BLER curve, for each of 219
patterns of 2 to 200 packets. With six values of k, ten margins, and blocks of 1, 2 and 4 s up to 320 Hz, that gave 37,920 cases. Each got the most
source packets that the product's own recursion allows at 0.5%. Waste is how many more true fading would allow.

The worst true failure for k from 0.3 to 100, and in brackets the median waste at k = 4, both in percent:

| Packets | The chain alone | With the excess | With 2/π of its variance |
|---|---|---|---|
| Even, and less than 0.88 periods apart | 0.42 (10) | 0.42 (10) | 0.42 (10) |
| Even, and in step | 7.1 (0) | 0.56 (12) | 0.67 (4) |
| Even and sparse, but out of step | 0.55 (3) | 0.34 (40) | 0.43 (29) |
| In windows of air time that are in step | 7.2 (1) | 0.47 (12) | 0.51 (6) |
| Some of a frame's even slots, such as 23 of 40 | 4.3 (0) | 0.54 (14) | 0.64 (6) |
| Dense at first, and then in step | 1.6 (0) | 0.42 (9) | 0.42 (8) |
| Sparse, each at a random place in its step | 0.62 (1) | 0.46 (28) | 0.49 (21) |

Before [KA4](../bugs/KA4-true-fading-fails-oftener.md), Rayleigh fading failed at most 0.65% here. At a limit of 0.02%, the worst is 0.027% with a line of sight, and 0.035% without.
So the excess is no proof. It makes a line of sight as safe as Rayleigh fading, by measurement.

## What was chosen

The planner sums the field's correlation over all pairs of a layer's packets, at their true times. Where that exceeds the chain's sum, it slows the chain
until the two agree, for the share 2k / (2k + 1) of the variance that follows the field. What the layer then fails oftener is its *excess*.
The certificate, the tables and the headrooms add it. The sum takes one pass, because the echoes' decay is close to a sum of ten exponentials.

A sparse layer is taken to meet the peak of every echo. That causes the waste in the third row, but nobody knows a crowd's Doppler frequency to a few percent.
A search would otherwise pick 19 or 21 packets to dodge 20, and a larger budget could fail where a smaller one fits.

Phones keep their chain, since their losses must not depend on the plan. So stored runs replay as before. A rehearsal leaves the excess out.

## Even fades

A slower chain does not help a layer with few packets to spare ([V112](../bugs/V112-briefest-fades.md)). By Rice's crossing rate, the planner knows how many true
fades the packets meet on average, and that bounds the chance of any loss. With spare packets it counts the fades that outlast them, by Rayleigh's law
of lengths. What that exceeds the chain's chance of such a fade is added to the excess.

Using the proven bound for all spares up to a fade's length was not built. By hand it triples the failure of slow fading under drift.

The product was then held against 200,000 exact Gaussian paths for each of 217 cases: 4 to 80 even packets, k from 0 to 50, up to 2.1 periods apart, and none
to three quarters of them spare. Each had the margin at which 0.5% or 5% truly fail. Six more gave no answer within 5 s.

| True failure over the bound | Worst | Median |
|---|---|---|
| da52f6c8 | 1.24 | |
| With KA4 and V112 | 1.01, with a standard error of 0.03 | About 0.5 |

## What lost

- **Uneven gaps,** in [doppler-echoes-stagger.patch](../patches/doppler-echoes-stagger.patch). The last row's first figure is their best case, and wastes least of all.
  But a full carrier's slots cannot move, nor can windows of air time, so those would still fail 7%. It also moves the slots of every group.
- **A slower chain for all layers and phones** nearly doubled the cost at 2 to 10 Hz, and still failed 2.6%: see [sinr.md](sinr.md).
- **2/π of the variance** is what a threshold keeps of a small Gaussian correlation. It wastes less, but a match of variances then falls short in the tail.
- **A refusal** was not built. It would turn away a base layer of 300 kbit/s for phones in a car, which 12% more slots serve.

## What it costs

Nothing without a line of sight. These are smallest budgets for the best 60% of a walk test's seats, on LTE in 10 MHz:

| Base layer, kbit/s | Fading | Before | Now |
|---|---|---|---|
| 300 | 2 Hz, k = 0 | 174 | 174 |
| 300 | 2 Hz, k = 4 | 111 | 111 |
| 300 | 10 Hz, k = 4 | 68 | 68 |
| 300 | 100 Hz, k = 4 | 68 | 76 |
| 300, varying by 0.3 | The same, and 3 dB of drift | 287 | 287 |
| 60, varying by 0.3 | 30 Hz, k = 4, and 3 dB of drift | 58 | 66 |

In single runs on a busy machine, their CPU time changed by -15% to +17%.

Among 23 small random scenarios with a line of sight, 9 kept their smallest budget. The others rose by up to 35%, and one in windows that were in step by 60%.
None of 456 budgets from the smallest upwards was refused.
