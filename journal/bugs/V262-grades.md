# V262: A column of grades is refused as a summary

Status: fixed
Found by: an independent tester, a model.

## How it showed

A thousand rows began with `average`. No release had this.

## Cause

V240 took the word in any number of rows.

## Fix

A summary's word stands in one row only.

## Cost

None.

## Test

Case V262.
