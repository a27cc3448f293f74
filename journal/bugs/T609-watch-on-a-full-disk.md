# T609: `watch` leaves a stump on a full disk

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

It exited with 0, and no frame played.

## Cause

FFmpeg exits with 0 if only its last writes fail.

## Fix

Its log is searched for a lack of room whatever its status, and the frames are counted before the file gets its name.

## Test

`tests/cli/test_import.py`, `test_watch_leaves_no_stump_on_a_full_disk`.
