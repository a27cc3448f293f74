# L76: Sizes are misread beside R's row names, or where the last line is cut off

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A table whose rows have names and an empty last cell lost its top layer: 996 kbit/s for 2,005. A last size of `40`, cut
off from `400000`, was taken as it stood. Release 0.4.0 does the same. The headings in thousands that this tester also
found are J340.

## Cause

The rows' names have no heading, and the empty cell hid that there was one cell too many. Only counts were checked for a
cut.

## Fix

A layer that counts up by ones from 0 or 1 is refused. Sizes and counts share one check of a last line that has no line
break.

## Cost

Such a line must be ended if its last size alone is under half of the one above.

## Test

`tests/cases`, case L76.
