# B24: A video file that is wrong for a moment after planning is never tried again

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A file was wrong when the towers came to encode its segment, and right again 3 s before it was due. The segment went off
air, and `run` said that both towers were down or held up.

## Cause

Only planning tried again. Encoding moved on, and kept one trouble for all segments, which the next success wiped before
the gap was explained.

## Fix

The transmitter keeps the trouble by segment, and encodes such a segment again every second, when no new one waits. Its
slots are given up only as their air time passes. Later segments are sent meanwhile, as they are under a spread.

## Cost

One more reading of the segment's files each second. The tower's record of such a segment comes about 2 s later.

## Test

`tests/cases`, case B24. `Towers.EncodeASegmentAgainOnceItsFileIsRight`.
