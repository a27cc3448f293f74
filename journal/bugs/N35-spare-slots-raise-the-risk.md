# N35: Under shared fades, twice the budget gives nine times the risk

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

The risk was 0.0024 at the smallest budget, 78 slots, and 0.021 at 160, where the planner dropped the spread. With the whole
spread it would have been 0.000016.

## Cause

The accepted risk was turned into an aim for the mean failure by the pattern of the smallest budget's plan, in which most misses
are each phone's own. In a roomy plan nearly all are shared, so the same mean is a far higher risk. Nothing looked at the risk of
the plan that was chosen.

## Fix

`RiskAims` measures the pattern of the chosen plan too. If that leaves more risk than was aimed at, the aims are lowered until
they hold under every pattern measured, and the spread is chosen again, at most twice. The example gets 1,075 ms and 0.000021.

## Cost

One more measurement for each plan. All eight examples keep their budgets, spreads, risks and bitrates, and their CPU times are
within 8% of 96c9162's, in one run each. Where the risk does fall, bitrate pays for it, as the priorities say: a tester saw
10.0 kbit/s become 3.8, to take 0.0002 to 0.00004.

## Test

`tests/cases`, case N35.
