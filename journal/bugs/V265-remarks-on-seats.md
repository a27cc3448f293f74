# V265: Seats under "SINR in dB, linear interpolation" are refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

They were said not to be in dB. No release had this.

## Cause

V193 overlooked the remark's own dB.

## Fix

A remark that says dB calls nothing linear.

## Cost

None.

## Test

Case V265.
