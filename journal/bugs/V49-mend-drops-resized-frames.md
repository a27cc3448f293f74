# V49: The mending command drops frames once their size changes

Status: fixed
Found by: an independent tester, a model.

## How it showed

The mended copy of a WebM with two changes of size had 122 of 360 frames.

## Cause

FFmpeg builds its filters anew at each change. `setpts` then began again at time 0, and the output dropped frames until the times had caught up.

## Fix

The command keeps its filters, and scales each picture to the size of the first.

## Cost

A recording that begins small stays small.

## Test

`tests/cli/test_import.py`, `test_mending_keeps_frames_whose_size_changes`.
