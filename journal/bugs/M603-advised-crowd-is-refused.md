# M603: With many receivers and a late spread, the advised crowd is refused too

Status: fixed
Found by: the fixer of M600, who is a model.

## How it showed

On 16 receivers, `run --fit` went from 30,000 phones to 1,700, then to 420, then to 300, and planned anew each time. Without `--fit`, it would have advised the 1,700.

## Cause

The advice took a phone to cost the same in a smaller crowd. But a receiver of 1,875 phones looks at a block 12 times, and one of 106 only five times, so more of its work comes late.
A million such phones need 567 cores, for 129.

## Fix

Sizing plays the phones again with the looks that the advised crowd would have, until those stay the same.

## Cost

A few more trials before a refusal, and none if each receiver keeps 576 phones.

## Test

`Sizing.AdvisesACrowdThatFitsThoughItsPhonesAreDearer`.
