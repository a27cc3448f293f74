# SINR as a channel

[True fading](true-fading.md) has since replaced the chain, which only stored runs still meet.

## The problem

An operator has a walk test's SINR, and Layercast took loss rates. Turning one into the other by hand went badly wrong. With Rayleigh fading, a sturdy
mode at a margin of 15 dB and a fast one at 5 dB, a layer of 125 packets in the fast mode got these packets for a planned failure of 0.5%. The true failure is in brackets.

| Doppler, Hz | True need | A chain for each mode | The sturdy mode's chain, and independent loss on top | The unfaded BLER at the mean SINR |
|---|---|---|---|---|
| 2 | 358 | 402 (0.25%) | 205 (16%) | 150 (79%) |
| 10 | 223 | 228 (0.31%) | 195 (7%) | 137 (100%) |
| 50 | 196 | 196 (0.44%) | 194 (0.8%) | 135 (100%) |

This table and the next are from a prototype outside the product. It drew 200,000 Clarke or Rice paths for each channel through a BLER curve 0.5 dB wide, in 540
cases: k of 0, 4 and 10, and blocks of 1, 1.75 and 2 s. Its fading was flat in frequency.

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
layers of 38, 125 and 250 packets then get 49, 156 and 312, where true fading at 50 Hz needs 49, 150 and 293.
Adding a few packets to each layer was not built: the planner and the phones would then have different channels.

## Small layers, rare fades and fast fading

"Safe up to 10 Hz" was a wrong guess: the prototype had no layer below 38 packets. A second one drew exact Gaussian paths with Clarke's correlation through the logistic BLER curve, 40,000 to 100,000 for each case.
It took 4 to 160 even packets in 1, 2 or 4 s, 0.3 to 300 Hz, and margins from -3 to 20 dB: 3,060 cases for each k. Each got the most source packets that the chain allows at 0.5%.
Packets are *in step* if their gap is a whole number of Doppler periods, or up to 0.12 more. The grid is dense there on purpose. The worst true failure, in percent:

| k | First chain, not in step | Today's, not in step | Both, in step, at 1 / 2 / 4 s | A slower chain, in step | Median waste of today's, up to 2 Hz / to 10 Hz / above | Of the slower |
|---|---|---|---|---|---|---|
| 0 | 0.72 | 0.72 | 0.5 / 0.7 / 0.7 | 0.5 / 0.5 / 0.7 | 6 / 0 / 11 | 6 / 2 / 12 |
| 1 | 0.47 | 0.47 | 1.7 / 3.2 / 4.7 | 0.5 / 0.6 / 1.7 | 10 / 9 / 14 | 10 / 46 / 40 |
| 4 | 0.60 | 0.58 | 1.8 / 3.6 / 5.8 | 0.5 / 1.1 / 1.8 | 29 / 18 / 18 | 29 / 92 / 50 |
| 10 | 0.86 | 0.56 | 2.6 / 4.1 / 6.2 | 0.3 / 0.9 / 2.6 | 65 / 17 / 17 | 65 / 98 / 47 |
| 100 | 1.09 | 0.48 | 1.2 / 3.4 / 4.6 | 0.3 / 0.8 / 1.2 | 47 / 17 / 14 | 47 / 49 / 39 |

Waste is how many more source packets true fading would allow, in percent. Today's chain differs from the first in its [rare fades](../bugs/S141-slowed-chain-fades-too-seldom.md). That changed
the waste only at k = 100, where it was 1 / 10 / 9. The slower chain took sqrt(fd / 2) Hz with a line of sight and sqrt(5 fd) without, but left fading up to 2 Hz alone. It nearly doubles
the cost at 2 to 10 Hz and still fails, so it lost. Packets in step now get [a slower chain of their own](doppler-echoes.md).

## Drift

One phone that stood still logged a deviation of 3.3 dB. Plans that left out 3 dB failed 3.8 to 13% of their blocks. Taking the mean of the chain's failure over the drift brought that back to 0.37 to 0.46%.

That mean is not exact for a block in which the drift is drawn anew. So the certificate rests on a sample's bound. The tables that steer the search take the mean of exact recursions, where a spell lasts two blocks or more.
At first a new drift also [drew the fade anew](../bugs/S140-drift-redraws-the-fade.md).

## Nesting the modes

A phone has one Poisson clock, with one uniform number at each tick. A mode whose chain has the rates a and b turns bad on a number below a / R, and good on one above 1 - b / R, for the clock's rate R.
Each mode is then exactly its chain. A higher threshold has a higher a and a lower b, so the fades nest.

The rate b grows without bound with the margin, and R must be at least a + b. A clock that followed the sturdiest mode would make a phone's losses depend on modes that are not sent, and would be dearest for the best seats.
So R is 32 ticks in a Doppler period, and a faster chain is slowed to that. The 32 is a guess.

The planner's other chains lean towards failure, and all modes share those weights. This chain differs from mode to mode, so it is drawn plainly on top of them. Without drift each layer still has its exact
failure, and the paths only tell how the layers' failures overlap.

## Speed

These are single runs on a busy machine, in CPU time. The crowd has 40,000 seats in a file, four modes, three layers and 600 slots.

The planner first drew each path by the phones' function, which took 91% of its time. Now 64 paths share their ticks' times, and 512 compare their numbers with their own limits digit by digit.
One clock for all 512 was not built: a long gap between two ticks would lengthen every fade of the batch together.

| `plan`, in seconds | Path by path | Side by side | And tables from the mean over the drift |
|---|---|---|---|
| 2 Hz | 53 | | 1.5 |
| 2 Hz, 3 dB of drift | | | 8.6 |
| The same with sizes that vary by 0.3 | | | 16 |
| The same, steady, at `plan_for = 0.9999` | | | 67 |
| 10 Hz, 3 dB of drift | | 23 | 13 |

With drift, most of what remained was the certificate's plain sample. Its paths now [lean towards a low drift](leaning-drift.md).

A phone first drew every tick in the order of time. Now each cell of four ticks gives them by rising number, and the first mostly shows that no fade begins there. For three modes, 3 Mbit/s and blocks of 1.75 s, in microseconds an outcome:

| Channel | Drawing, before | Drawing, now | All, before | All, now |
|---|---|---|---|---|
| `loss` and `burst_ms` | | | 6.8 | 7.0 |
| SINR, no fading | 0.8 | 1.0 | 5.7 | 6.6 |
| 2 Hz | 6.4 | 2.8 | 13.6 | 11.0 |
| 10 Hz | 28 | 10 | 36 | 18 |

## Thresholds and logs

Simulators disagree on the SINR for 10% BLER. For LTE, OpenAirInterface's curves lay from 2.3 dB below ns-3's to 4.9 dB above. Losing 2.4 dB cost 15 to 69% more packets in four cases. So each mode's threshold can be set,
and `plan` gives a headroom in dB.

The three public logs that were read change every 0.5 to 13 s. They give a mean and a drift, but cannot resolve fades. So `fading` has no default, and is never fitted from the file.

## The rules in detail, as of 0.6.0

### The model

Without fading, each slot is lost by itself. The BLER is a logistic curve in dB: 10% at the mode's
`sinr_db`, and 90% at 0.52 dB less.

With fading, each mode has a two-state [chain](../../docs/scenario.md#channels) with Rice's share of time below the
threshold and his level-crossing rate (LCR). For the Rician factor k, the Doppler frequency fd and Marcum's Q1:

    x        = 10^((mode's sinr_db - 0.26 - seat's sinr_db) / 10)
    loss     = 1 - Q1(sqrt(2 k), sqrt(2 (k + 1) x))
    LCR      = fd sqrt(2 pi (k + 1) x) exp(-k - (k + 1) x) I0(2 sqrt(k (k + 1) x))
    burst_ms = 1000 loss / LCR

A sturdy mode's fades lie within a fast one's. A new drift moves the margin, and the fading goes on.
Two small changes allow for the BLER curve and for the limits below. k counts as k / (1 + k / 800).
Fades that begin less than once in 20 Doppler periods begin as often as the BLER truly passes 10%, up to that rate.

Where a plan allows 0.5%, true Clarke and Rice fading from 0.3 to 300 Hz failed at most 0.72% of the
blocks.

| Limit | Effect |
|---|---|
| With a line of sight, a layer's packets may lie a whole number of Doppler periods apart, to within an eighth of one | They then fade alike, which a chain cannot show. The planner [adds what that costs](doppler-echoes.md), and the phones do not meet it. |
| A chain's fades are exponential, and true ones are more even | It asks for more packets than true fading needs, and far more for slow fading with a line of sight. The [journal](sinr.md) has the figures. |
| A `doppler_hz` above 10 counts as 10 | A faster chain would ask for too few packets. |
| A chain forgets its state at most 32 times in a Doppler period | The briefest fades last longer. |
| Fading is flat in frequency, on one antenna | Diversity gets no credit. |
