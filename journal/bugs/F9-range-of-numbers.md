# F9: The range of sequence numbers is wrong at joins, starts and wraps

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

`--joined --first 1` read 3,299 of 5,999 for 300 of 3,000. Pieces in a shell's order, a far first number, a count to 249
and numbers wider than `wrap_bits` were all misread. An empty piece of counts lasted 2,500 s for 10.

## Cause

Every piece got `first`, which was also compared without its modulus. Nothing checked the width against the numbers.
Each packet of an empty file was a row.

## Fix

A piece that counts on begins where the last ended, and one that goes back is refused ([L19](L19-outage-at-a-join.md)).
A width is refused if a number passes it, or if the numbers at its edge are missing in more turns than the trace's loss
explains. An empty file of counts takes the rate of the others.

## Cost

A counter whose turn is no power of two must be renumbered by the user.

## Test

`tests/cases`, case F9, `Traces.TheWidthAndTheFirstNumberMustFitTheNumbers` and
`Spots.AnEmptyFileOfCountsTakesTheRateOfTheOthers`.
