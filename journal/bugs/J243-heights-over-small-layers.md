# J243: The headings `360,720` over small layers become a segment

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

A table of three segments was planned as four.

## Cause

The fix of L39 doubted a first row only if it was twenty times smaller than all others.

## Fix

A first row of nothing but the usual heights or widths of pictures, the smallest first, is refused unless the second row
is such too. No arithmetic tells it from a segment.

## Cost

A true first segment of exactly such sizes needs a column `segment`.

## Test

`tests/cases`, case J243. `SizesTable.HeightsOfPicturesMayHeadSmallLayers`.
