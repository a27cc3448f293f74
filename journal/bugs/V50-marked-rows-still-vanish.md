# V50: Rows that begin with `#` still vanish

Status: fixed
Found by: an independent tester, a model.

## How it showed

The worst seat was lost or misread in four ways.

## Cause

The fix of T944 asked whether the whole line was like a row.

## Fix

It is enough that the line has a value in the column that is read. Marks for a cell that is too narrow count from the headings on, and one known name makes a later comment new headings.

## Cost

Such a comment must begin with `# ` and a word.

## Test

`tests/cases`, case V50.
