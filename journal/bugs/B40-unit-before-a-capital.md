# B40: A heading's kB is read as bytes where a capital follows it

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

Sizes under `BaseKBPerSegment` or `kBBase` were read as bytes, a thousand times too small. Release 0.4.0 refused them.

## Cause

Headings are cut into words only where a small letter meets a capital, so the unit ran on into the next word.

## Fix

A capital B also ends a word, where another word begins behind it.

## Cost

None. A unit between words that are all in capitals, with nothing to part them, is still not seen.

## Test

`tests/cases`, case B40.

## What is left

[KA35](KA35-unit-within-capitals.md).
