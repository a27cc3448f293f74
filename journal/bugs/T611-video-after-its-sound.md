# T611: Video that begins after its sound is out of step

Status: fixed
Found by: an independent tester, a model.

## How it showed

A file and its transcode, which filled a gap of 0.2 s, were imported 6 frames apart.

## Cause

Each track's times counted from its own first frame.

## Fix

Times count from the files' starts if the renditions then end closer together, and the mending command fills the gap. Counting so always would misplace a transcode that dropped the gap.

## Cost

A rendition that fills the gap and also lacks as much at its end is taken for one that dropped it.

## Test

`tests/cli/test_import.py`, `test_video_after_its_sound_stays_in_step`.
