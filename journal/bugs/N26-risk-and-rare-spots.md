# N26: With a few dead spots among many, `risk` is far too low

Status: fixed
Found by: an independent tester of the planner's figures, who is a model, as a lead that we then confirmed.

## How it showed

Ninety phones on 3,000 spots, one of them dead, had a printed risk of 4e-10. One phone at that spot breaks the run, which
happens 3 times in 100. Our first trial showed nothing, since its traces were so short that their own risk of 22% hid this one.

## Cause

A sample of at most 64 seats tells how the failures are shared among the phones. It rarely has the dead spot, so the mean
failure seemed to be spread over all.

## Fix

Where there are more spots than sampled seats, the risk is also worked out for the worst sharing that the mean and the worst
phone allow. The higher one counts. A sample at every spot would be exact, but takes as many times longer as there are spots.

## Cost

Such a risk errs upwards: 1.6 to 6.5 times the chance of too many dead phones, in five trials. A plan that aims at it may take more slots.

## Test

`tests/cases`, case N26.
