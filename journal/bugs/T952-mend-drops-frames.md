# T952: The mending command drops joined frames

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A mended MP4 kept 100 or 150 of 300 pictures.

## Cause

`fps` drops frames whose times go back, and the MP4 reader hides a fragment that overlaps.

## Fix

The command puts such a frame just after the one before. That alone kept 275 of 300, and four options of the reader and decoder did not bring the hidden ones back. So a file with hidden frames and such times gets no command, but advice on joining.

## Test

`tests/cli/test_import.py`, `test_no_command_is_offered_that_loses_frames`.
