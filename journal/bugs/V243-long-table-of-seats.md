# V243: A long table's other quantities are read as seats

Status: fixed
Found by: an independent tester, a model.

## How it showed

Under `seat,metric,value`, the rows of the CQI became seats.

## Cause

Only the column's own label said what it holds.

## Fix

Unless that label names the SINR, a column that names it in only some rows is refused.

## Cost

Such a table must be filtered first.

## Test

Case V243.
