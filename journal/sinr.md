# SINR as a channel

## The problem

An operator has a walk test's SINR, and Layercast took loss rates. Turning one into the other by hand went badly wrong. With Rayleigh fading, a sturdy
mode at a margin of 15 dB and a fast one at 5 dB, a layer of 125 packets in the fast mode got these packets for a planned failure of 0.5%. The true failure is in brackets.

| Doppler, Hz | True need | A chain for each mode | The sturdy mode's chain, and independent loss on top | The unfaded BLER at the mean SINR |
|---|---|---|---|---|
| 2 | 358 | 402 (0.25%) | 205 (16%) | 150 (79%) |
| 10 | 223 | 228 (0.31%) | 195 (7%) | 137 (100%) |
| 50 | 196 | 196 (0.44%) | 194 (0.8%) | 135 (100%) |

All figures on this page are from a prototype outside the product. It drew 200,000 Clarke or Rice paths for each channel through a BLER curve 0.5 dB wide, in 540
cases: k of 0, 4 and 10, and blocks of 1, 1.75 and 2 s. Its fading was flat in frequency. The product's own code has not been measured yet.

## Which model

Packets beyond the true need, in percent, as least / median / most:

| Hz | Two states, Rayleigh | Two states, all k | Their worst true failure | Feasible cases that they refuse | Birth and death with 3, 4, 8 states, medians |
|---|---|---|---|---|---|
| 0.5 | 2 / 11 / 95 | 2 / 39 / 1,551 | 0.38% | 31 of 89 | 41, 46, 54 |
| 2 | 0 / 4 / 59 | 0 / 19 / 264 | 0.41% | 12 of 129 | 24, 26, 36 |
| 10 | 0 / 1 / 6 | 0 / 4 / 47 | 0.41% | 0 | 6, 9, 16 |
| 50 | -2.4 / 0 / 1 | -5.7 / 0 / 13 | 2.75% | 0 | 1, 1, 4 |

- **Two states, matched by the level-crossing rate,** were chosen. Up to 10 Hz they never asked too little, also with two antennas or a peaked spectrum, and the planner's recursion takes them as they are.
- **More states** did not help.
- **Fades of 2 to 7 stages** wasted less, but failed up to 1.8% under Rayleigh fading.
- **Slow fading with a line of sight** stays very wasteful. Nothing that was tried is both safe and better.

At 50 Hz the chain was up to 5 packets short, probably because evenly spaced packets fall in step with the Doppler period. So faster fading counts as 10 Hz. At a margin of 10 dB,
layers of 38, 125 and 250 packets then get 49, 156 and 312, where true fading at 50 Hz needs 49, 150 and 293. That is the only case in which this margin has been compared with the truth.
Adding a few packets to each layer was not built: the planner and the phones would then have different channels.

## Drift

One phone that stood still logged a deviation of 3.3 dB. Plans that left out 3 dB failed 3.8 to 13% of their blocks. Taking the mean of the chain's failure over the drift brought that back to 0.37 to 0.46%.

That mean is not exact for a block in which the drift is drawn anew. So the planner samples a drifting seat, by the function that the phones use, and the certificate rests on the sample's bound.
A mean of exact recursions could still steer the search, or serve as the sample's control. Neither was built.

## Nesting the modes

A phone has one Poisson clock, with one uniform number at each tick. A mode whose chain has the rates a and b turns bad on a number below a / R, and good on one above 1 - b / R, for the clock's rate R.
Each mode is then exactly its chain. A higher threshold has a higher a and a lower b, so the fades nest.

The rate b grows without bound with the margin, and R must be at least a + b. A clock that followed the sturdiest mode would make a phone's losses depend on modes that are not sent, and would be dearest for the best seats.
So R is 32 ticks in a Doppler period, and a faster chain is slowed to that at the same loss. The 32 is a guess.

The planner's other chains lean towards failure, and all modes share those weights. This chain differs from mode to mode, so it is drawn plainly on top of them, one path at a time. Without drift each layer still has its exact
failure, and the paths only tell how the layers' failures overlap.

## Thresholds and logs

Simulators disagree on the SINR for 10% BLER. For LTE, OpenAirInterface's curves lay from 2.3 dB below ns-3's to 4.9 dB above. Losing 2.4 dB cost 15 to 69% more packets in four cases. So each mode's threshold can be set,
and `plan` gives a headroom in dB.

The three public logs that were read change every 0.5 to 13 s. They give a mean and a drift, but cannot resolve fades. So `fading` has no default, and is never fitted from the file.
