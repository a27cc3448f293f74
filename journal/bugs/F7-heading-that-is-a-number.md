# F7: A heading that is a number names another column

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

Under `segment,1,2,3`, `columns = ["1", "2", "3"]` made the segments' numbers the base layer. One column could be read
as two layers, or as both `sent` and `received`.

## Cause

The position was tried first, and the difference between `2` and `"2"` was dropped on the way.

## Fix

Text is a heading wherever one fits. A TOML integer is a position, and so is `#2`, for the command line and the keys of
`where`. A column that would be read twice is refused.

## Cost

`"2"` changes its meaning in a table that has the heading 2 elsewhere.

## Test

`tests/cases`, case F7, and `Traces.AHeadingThatIsANumberComesBeforeAPosition`.
