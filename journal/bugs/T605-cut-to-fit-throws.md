# T605: `encode` throws for what `cut_to_fit` gave

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

It threw for 8 of 10 results.

## Cause

Only `encode` asked whether an unpromised layer had outgrown its packets.

## Fix

Both ask `certified_alone`, which has that rule.

## Test

`tests/core/api/encoder_test.cpp`, `OwnPacketsTakeWhatWasCutToFit`.
