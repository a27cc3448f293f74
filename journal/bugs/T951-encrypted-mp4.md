# T951: `import` takes an encrypted MP4

Status: fixed
Found by: an independent tester, a model.

## How it showed

It exited with 0, and none of 100 frames played.

## Cause

Nothing decoded a piece.

## Fix

The check of pictures in [T601](T601-intra-refresh.md) refuses it.

## Cost

That of T601.

## Test

`tests/cli/test_import.py`, `test_an_encrypted_video_is_refused`.
