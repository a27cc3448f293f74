# N27: With many layers that vary apart, `min_budget` is 4% too high

Status: fixed
Found by: an independent tester of the planner's figures, who is a model, as a lead that we then confirmed.

## How it showed

Eight layers and 1,000 segments needed 534 slots. The neediest segment by itself needed 514.

## Cause

Each segment is sent in the slots of a cover that is no smaller in any layer. There were at most 64 covers, and in eight
dimensions the corners of so few lie far beyond any segment.

## Fix

Covers are cut further while one needs over 0.3% more than the neediest segment. The example needs 516. With bursts it went from 618 to 588, and on a trace from 593 to 573. The full match is unchanged.

The first fix stopped at 2,048 certificates in all, for fear of the time, and the manual admitted the rest. With 60 groups that
left 33 covers: 627 slots where the neediest segment needs 595, and 684 for 642 with bursts. The fear had not been measured. Mostly
only a few boxes at the top of the need are cut, so the bound is gone, and the 60 groups need 597. [B204](B204-covers-take-too-long.md) is the exception.

## Cost

Planning the example on a trace took 58 s for 49, in one run each on a busy machine. Without the bound, the 60 groups took
10.6 s of CPU for 10.0, and 14.3 for 11.9 with bursts. We could not measure it on many spots: 1,000 sizes on the traces of 41 spots
did not end in 280 s of one core, with the bound or without it. With it they took 865 s. 611951c, which certifies only the run's mean, takes 48 s for that.

## Test

`tests/cases`, case N27, with 1 group and with 60.
