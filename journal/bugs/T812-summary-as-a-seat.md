# T812: A log's summary still becomes a seat

Status: fixed
Found by: an independent tester, a model.

## How it showed

The deviation was the worst seat: 8.1 MHz for 0.65.

## Cause

Only whole words in the first column were known.

## Fix

A late row is also refused if its number is a statistic of those above, and any column has a statistic's word or its first name there.
That holds in any language where the other rows are numbered.

## Cost

A named last seat that happens to equal a statistic needs a digit in its name.

## Test

`tests/cases`, case T812.
