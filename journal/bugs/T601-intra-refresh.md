# T601: Segments with intra refresh do not play

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A phone with no loss played 78 of 150 frames.

## Cause

`import` believed the container's key flags, which also mark recovery points.

## Fix

Each piece is decoded alone, and its pictures must hash as the source's do. That costs two decodings of the video and a process for each piece, which was not timed.

## Test

`tests/cli/test_import.py`, `test_intra_refresh_is_refused_and_mended`.
