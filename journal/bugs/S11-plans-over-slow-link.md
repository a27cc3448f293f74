# S11: At 100 kbit/s the plans of a run cannot be fetched

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed
A fetch got 116 of 600 plans, and each new try began at segment 0.

## Cause
A page's 100 keys go to three ledgers to be confirmed, which took over the fixed 1 s that a confirmation had.

## Fix
A confirmation gets time by its bytes, as a write does. A fetch skips the plans that the directory has, and a round that failed is
repeated past `--wait` for as long as rounds bring plans.

## Cost
A commit waits 15 ms longer before it asks again.

## Test
`tests/cases`, case S11.
