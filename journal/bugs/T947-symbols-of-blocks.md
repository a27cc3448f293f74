# T947: The offered keys turn a FLUTE capture into 30 packets with no loss

Status: fixed
Found by: an independent tester, a model.

## How it showed

0 of 30 were lost, for 301 of 3,000.

## Cause

With `replies = false`, any share of the rows could be repeats.

## Fix

Numbers that go from their highest back to their lowest more than once are refused.

## Cost

The user must number the packets. Reading two columns as one number would be a new feature.

## Test

`tests/cases`, case T947.
