# J141: A range of `--vary` keeps only ten digits

Status: fixed
Found by: an independent tester of release 0.4.0, who is a model.

## How it showed

Seeds from 17000000001 were refused as `1.7e+10`, and two values of `plan_for` could become one.

## Cause

The values were written as messages write numbers.

## Fix

Whole numbers keep every digit, and others fifteen.

## Cost

None.

## Test

`Grid.ARangeKeepsEveryDigit`.
