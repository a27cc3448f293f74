# L39: A `Max` or `Avg` row, and the headings `360,720,1080`, become a segment

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A table of 12 segments read as 13. A `Max` row joins each layer's peak, and then sets the budget.

## Cause

Four exact words marked a summary, and only `0,1,2` were numbers that could be headings.

## Fix

Any word in the last rows of a column that is otherwise numbered marks a summary, in any language. A first row is
headings if `columns` names its cells, and is refused if it is far smaller than all others.

## Cost

None.

## Test

`tests/cases`, case L39.
