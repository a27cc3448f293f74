# S551: `run` refuses its own default number of receivers

Status: fixed
Found by: the trial on 36 unequal machines in [trials-0.6.md](../measurements/trials-0.6.md).

## How it showed

With no option given, one host of 36 could "restart only 28 receivers", and `run` asked for `--receivers-per-host 14`.

## Cause

The default of 40 was treated like a number that the user chose. A host learns its limit only by starting its receivers, after the deal.

## Fix

Unless the user chose the number, `run` halves it and deals again.

## Test

`test_the_default_receivers_are_no_more_than_can_restart`.
