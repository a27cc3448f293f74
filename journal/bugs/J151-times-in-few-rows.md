# J151: In under eight rows of sizes, a column of times is read as the base layer

Status: fixed
Found by: the checker of old changes to tests, who is a model.

## How it showed

Rows `0,37500,...` and `1000,...` gave one layer too many, so each target meant the layer below. Commit e74646b had
dropped the test of this.

## Cause

Every column without a heading was trusted in so short a table.

## Fix

A first column that rises from 0 in every row needs `columns`.

## Cost

None.

## Test

`tests/cases`, case J151.
