# J248: A joined piece in which `where` keeps no row is refused, also with `sent`

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

A receiver that was dead for a whole piece was told to check `where`.

## Cause

Each file had to keep a row, which guards against a mistyped value.

## Fix

One piece of the walk must. The others are like empty files: all lost with `sent`, and refused without it.

## Cost

None.

## Test

`tests/cases`, case J248. `Spots.AJoinedPieceThatWhereEmptiesIsLikeAnEmptyOne`.
