# F13: Ordinary files are refused, with a false cause

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

"must name one column" was said of files that had the heading, under two titles, above a row of units or behind `#`.
`37500.000` had a "thousands separator", and a comment made a file "a log of ping".

## Cause

The headings and the separator were guessed without the name that the user had given.

## Fix

The last row or comment above the values that has a named column holds the headings, and limits the separators to those
that part it. A grouped number begins with at most three digits, and one longer number shows the decimal mark for the
whole table.

## Cost

None.

## Test

`tests/cases`, case F13, and `Traces.TheRowThatHasTheNamedColumnHoldsTheHeadings`.
