# V57: The right format is refused under `received (yes/no)`

Status: fixed
Found by: an independent tester, a model.

## How it showed

To obey the message read 10% of loss as 90%.

## Cause

The fix of T949 took any "no" for a negation.

## Fix

Only a leading "not" is one. A heading with any other such word says nothing.

## Cost

None.

## Test

`tests/cases`, case V57.
