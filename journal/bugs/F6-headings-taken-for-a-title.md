# F6: Headings are taken for a title, or values are

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

Three layers and their total read as four layers when the headings were in a comment, had two words each, or were not in
Latin letters. 300 leading rows of `NaN` vanished.

## Cause

Whatever stood above the first row of numbers was a title, unless it looked just like headings.

## Fix

Sizes need `columns` where a title or comment has a cell for each column, or a column sums up the others. Under known
headings only one row of units may come before the values. Elsewhere a row that repeats, or holds only marks such as
`NaN`, is data. Numbers are headings where they are unlike those below them.

Taking every such comment for headings was dropped: `# walk north` would have headed two groups of packed flags.

A first version took the title `Walk 3` for a row, since its number was like those below. A word and one number are a
title again. The fuzzers found two reads out of bounds in that version, one for a file with nothing but a broken value.

## Cost

More tables without headings need `columns`. One unknown word above a lone unnamed column is still its heading, as
nothing can tell otherwise.

## Test

`tests/cases`, case F6, `SizesTable.HeadingsAreTakenNeitherForATitleNorForASegment` and
`Traces.ABrokenFirstValueIsNoTitle`.
