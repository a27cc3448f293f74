# V199: `fit`'s model breaks the promise on its own trace

Status: fixed
Found by: an independent tester, a model.

## How it showed

For 2% of loss with 35 s of 50%, the model's 289 slots gave 98.3%. `fit` warned that no budget would do.

## Cause

The model had too little margin for the trace's few bad segments. The warning ignored the spread.

## Fix

That of [V118](V118-fit-for-the-smallest-layers.md): the model now asks for 498 slots. With 14 seeds, no worst phone fell below 99.7%. The warning names the spread.

## Cost

As there.

## Test

Case V199.
