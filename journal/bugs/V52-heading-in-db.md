# V52: Headings such as `0dB` become a seat

Status: fixed
Found by: an independent tester, a model.

## How it showed

`Seat,0dB,3dB` added a worst seat of 0 dB.

## Cause

Since the fix of T801, a number with `dB` is a value.

## Fix

That of T948.

## Cost

None.

## Test

`tests/cases`, case V52.
