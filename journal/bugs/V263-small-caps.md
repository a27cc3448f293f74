# V263: In a small budget, a capped video is cut for nothing

Status: fixed
Found by: an independent tester, a model.

## How it showed

In 12 slots it had 298 kbit/s for 475. No release had this.

## Cause

Its search went only down from the cap of KA6, which is for any mix.

## Fix

It also goes up, since it certifies the run's own sizes.

## Cost

A cap that cuts a run is certified for that run's sizes alone. Without `capped`, the lower cap stays.

## Test

Case V263.
