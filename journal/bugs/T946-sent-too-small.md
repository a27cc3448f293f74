# T946: A `sent` that is too small cuts the walk short

Status: fixed
Found by: an independent tester, a model.

## How it showed

5,656 rows were left out with their outages: 105 slots for 130.

## Cause

Any number of rows could lie beyond `sent`.

## Fix

More than 8 and a hundredth are refused, with the least `sent` that would do. The manual's recording by time can run over by that much.
A `first` that leaves rows out too picks a part on purpose, and still may.

## Cost

Cutting a walk short needs the rows removed.

## Test

`tests/cases`, case T946.
