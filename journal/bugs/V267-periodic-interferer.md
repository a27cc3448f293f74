# V267: Beside a radio link, the advice for a periodic trace is wrong

Status: fixed
Found by: an independent tester, a model.

## How it showed

It stayed `broken`, or asked for 27 times the slots. No release had this.

## Cause

V119 took `fit`'s model although `fit` warned of a rhythm.

## Fix

Such a trace keeps its mean loss and mean outage.

## Cost

None.

## Test

Case V267.
