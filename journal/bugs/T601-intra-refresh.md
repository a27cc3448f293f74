# T601: Segments with intra refresh do not play

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A phone with no loss played 78 of 150 frames.

## Cause

`import` believed the container's key flags, which also mark recovery points.

## Fix

Each piece is decoded alone, and its pictures must hash as the source's do.

## Cost

The video is decoded twice. These are single timings of 60 s of 360p H.264, on two cores of a busy machine:

| Design | Wall | CPU |
|---|---|---|
| 0.6.0, with no check | 0.6 s | 0.6 s |
| An FFmpeg for each piece, in turn | 10.5 s | 11.3 s |
| The same, side by side | 6.3 s | 10.5 s |
| Up to 8 pieces in each FFmpeg, and up to 4 of those at once (kept) | 3.3 s | 5.5 s |

Each piece still has a decoder of its own. Batches shrink as pictures grow, to bound the memory. At this rate, 90 minutes in four
such renditions take 20 minutes on two cores. Larger pictures take longer, and were not timed.

## Test

`tests/cli/test_import.py`, `test_intra_refresh_is_refused_and_mended`.
