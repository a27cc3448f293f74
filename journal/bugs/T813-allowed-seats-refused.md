# T813: Tables of seats that the manual allows are refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

Numbers with `dB` or a plus, a repeated row of units and a last seat named `Press box` were refused.

## Cause

The table knew too few values, only headings could repeat, and any late word was a summary.

## Fix

The fixes of T801 and T812, and units may repeat too.

## Cost

None.

## Test

`tests/cases`, case T813.
