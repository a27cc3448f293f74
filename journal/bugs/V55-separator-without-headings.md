# V55: Without headings, the wrong separator still makes other digits the SINR

Status: fixed
Found by: an independent tester, a model.

## How it showed

`A1 3,8` was read as 8 dB.

## Cause

The fix of T803 heeded a second reading only if that had headings, or nothing but values.

## Fix

Only a comma also stands within numbers. So a file without headings is refused if another separator leaves a reading at the end of most rows.

## Cost

Such a file needs headings.

## Test

`tests/cases`, case V55.
