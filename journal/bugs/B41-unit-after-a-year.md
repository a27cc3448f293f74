# B41: A title's unit is passed over after a year or a count

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

Sizes under `# Final 2024, kB per segment` or `# unit: 1 kB` were read as bytes.

## Cause

A unit behind a number belongs to some other quantity, such as a bitrate. The number's pattern took in a comma or full
stop at its end.

## Fix

An amount ends in a digit, and the 1 after `unit` or `in` is none.

## Cost

None. `2024 kB per segment`, with no comma, still reads as an amount, since `300 kB per segment` is one.

## Test

`tests/cases`, case B41.
