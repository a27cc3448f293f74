# T604: Own packets carry sizes that break the promise

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

32 of 200 receivers decoded a segment that was 30% too large, and nothing was thrown.

## Cause

`promised_plan` skipped the certificate whenever packets were fixed.

## Fix

Where the scenario keeps its promises, unforeseen sizes are certified under the fixed packets. Each costs that certificate's time.

## Test

`tests/core/api/encoder_test.cpp`, `OwnPacketsMustKeepThePromisesForUnforeseenSizes`.
