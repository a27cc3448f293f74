# L61: The sweep page's CSV leaves a formula after a semicolon

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With a group named `north;=1+1;`.

## Cause

The fix of L13 did not reach the script.

## Fix

The script follows the same rule as `sweep.csv`.

## Cost

None.

## Test

`tests/cases`, case L61.
