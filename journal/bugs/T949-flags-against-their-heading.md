# T949: Flags under a heading that says the opposite are read upside down

Status: fixed
Found by: an independent tester, a model.

## How it showed

Under `is_received`, 2,871 were lost for 129.

## Cause

Only the whole headings `lost` and `received` were known.

## Fix

The heading's words count, with any negation, unless they name both fates.

## Cost

None.

## Test

`tests/cases`, case T949.
