# Sampling under drift

## The problem

No recursion follows a block in which the drift is drawn anew, so the certificate is a sample. With the drift drawn plainly, its margin was a tenth of the limit or more.
That left [plans to luck](../bugs/S342-drift-leaves-plans-to-luck.md), and a stricter promise took paths in proportion.

## Options

| Option | Outcome |
|---|---|
| An exact recursion across two spells | Not built. The new margin's state depends on the old one's whole past, so it takes a joint chain for each pair of 449 steps. |
| A proof that gives a whole block the worse of its two spells | Not built. With blocks of 2 s and spells of 10 s it may overstate the failure by half. Twice the failure is worth a fifth of the slots. |
| The mean of still blocks as a control | Not built. The blocks with two spells keep all their variance, which is about a third. |
| Lower the drift in most lanes, and weight them back | Chosen. The drift is the same in all modes, so they still share their weights. |

A quarter of the lanes are plain, so no weight is above 4. The others go one, two and three shifts down. The last shift is sqrt(-1.6 ln rarity) deviations, and less where fading has a share in the failures.
Those constants are guesses. They change the variance, and never the mean.

The bound allows for 17 unseen failures of the mean failing weight. The failures that are seen lie far down the drift and weigh little, so under drift that allowance is four times as large.

A sample now stops once its margin is 4% of the limit, and the search aims 5% below the limit. Before, it aimed 1% below, and most attempts drew all their paths and then failed.

## Numbers

These are single runs of `plan` on a busy machine, in seconds of CPU time. One seat has 150 kbit/s, MCS 5 and 12, and fades at 5 Hz. The walk has 2,324 seats, three layers and four modes, at 2 Hz in 590 slots.

| Case | Drift, dB | Before: slots | Seconds | Now: slots | Seconds |
|---|---|---|---|---|---|
| The walk | 3 | 401 | 22 | 386 | 16 |
| One seat at 11 dB | 3 | 157 | 22 | 155 | 10 |
| At 17 dB, promised 99.9% | 3 | 84 | 29 | 82 | 13 |
| The same, 99.99% | 3 | 111 | 186 | 108 | 24 |
| The same, 99.9% | 0.5 | 31 | 5.3 | 31 | 9.5 |
| Two layers, no fading, spells of 0.3 s | 2 | 53 | 8.9 | 53 | 12 |

The last two rows are the cost. Where the fades do nearly all, the lanes that lean are wasted. Short spells each take a share of the shift, though one deep spell may be enough to fail.
Leaning and the rule for stopping were not timed apart. The fades themselves still do not lean.

Five other channels were simulated at their smallest budgets, with 1.2 million outcomes each. They had 0.05 to 5 Hz or no fading, spells of 0.7 and 10 s, bursts on top, and varying sizes.
Each failed less often than its bound, and within 4% of its estimate.

## What remains

A seat at 10.4 dB and 2 Hz needs 461, 470, 467, 476, 468, 470 and 470 slots at margins from -0.03 to 0.03 dB. At 476 the search kept a nearly even order of slots, where its neighbours favour the block's ends.
Fitting that order on 16 times as many paths did not help: the budgets were 461, 464, 465, 476, 468, 470 and 470, for a fifth more time.
