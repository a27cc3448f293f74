# V51: A short row still loses its seat, or gives a neighbour's number

Status: fixed
Found by: an independent tester, a model.

## How it showed

`3` under `Lat,Lon,SINR` was no seat, and `15,-9` under `SINR,CQI,RSRQ` was one of 15 dB.

## Cause

The fix of T941 assumed that the first cell is never the one that is missing.

## Fix

For seats it is so only where that column numbers the rows. Flags, counts and sequence numbers keep the assumption, since their readers check them against each other.

## Cost

Such a row needs its separators.

## Test

`tests/cases`, case V51.
