# L60: The report says that no phone missed its target while those outside `coverage` did

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

59 of 100 phones got nothing, and the first screen denied it.

## Cause

The sentence looked only at the judged phones.

## Fix

It says "within coverage", and gives the number and the share of the others.

## Cost

None.

## Test

`tests/cases`, case L60.
