# B342: A spreadsheet's padding around a grid of flags becomes an outage

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

With `column = "*"` and `empty = "lost"`, five rows of `,,,,` after the data read 350 lost of 1,250 for 100 of 1,000.

## Cause

L78's fix took the empty cells above the first row of flags and after the last flag for packets.

## Fix

The file cannot tell padding from losses there, so it is refused.

## Cost

Such cells must be deleted, or filled with their flags.

## Test

`tests/cases`, case B342.
