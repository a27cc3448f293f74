# L30: Status codes mark the lost packets, and 10% loss reads as none

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Sequence numbers beside a status of 200 or 404, `0x00` or `0x01`, or `64 bytes` or `0 bytes` read as 0 lost of 3,000,
for 300. Release 0.4.0 refused five of six such pairs.

## Cause

A mark had to lie far from the spread of the other values, and two values have no spread. All text with a digit counted
as one kind.

## Fix

Where no number is missing, or the heading speaks of loss, cells are compared as they are written. Any of up to eight
codes may be a mark, and so may one value that piles up among many. A real walk nearly always lacks some number, so this
asks little of ordinary files.

## Cost

A walk with no loss at all, beside a column of a few codes under an unknown heading, now needs a `where`.

## Test

`tests/cases`, case L30, and `Traces.WhereNoNumberIsMissingAnyCodeOrPileMayBeAMark`.
