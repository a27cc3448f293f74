# L57: With `sent`, an outage across the first join is shortened by the first sequence number

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 40 s was replayed as two of 20 s.

## Cause

A piece whose numbers are all below `sent` is taken to begin at 0. The next piece's numbers then showed a longer gap
than `sent` had room for, and the rest was dropped.

## Fix

The packets that were presumed lost at the start move to such a gap. Never to presume a start at 0 would have been
simpler, but then a walk that does lose its first packets overlaps its next piece.

## Cost

None.

## Test

`tests/cases`, case L57.
