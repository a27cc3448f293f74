# V174: With one tower dead, hosts that froze with the operator never learn the time again

Status: fixed
Found by: an independent tester, a model.

## How it showed

After a freeze of 1.1 s, every later segment was `in_doubt`.

## Cause

The operator stayed behind for good, and its three votes beat the two of one tower.

## Fix

The operator corrects its clock: see [V171](V171-frozen-operator-strikes-late.md).

## Cost

As there.

## Test

Case V174.
