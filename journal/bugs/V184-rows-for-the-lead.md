# V184: A host that was down has rows past the end of a stopped run

Status: fixed
Found by: an independent tester, a model.

## How it showed

After a stop at 10 s, it had `down` rows up to segment 11.

## Cause

The fix of [T310](T310-rows-after-a-stop.md) kept every segment that a tower had sent, and towers send ahead of the air.

## Fix

Segments past the recorded end count only if a tower sent them and a host sealed them. The first form caused [V271](V271-frozen-tower-ends-a-run.md).

## Cost

A host that is cut off across the stop still has rows for what a tower had recorded as sent.

## Test

`StoppedRun.AiredPastItsMarkOnlyWhatWasBothSentAndSealed`.
