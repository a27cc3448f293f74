# T962: `watch` writes a playlist and deletes its video

Status: fixed
Found by: an independent tester, a model.

## How it showed

`--out seat.m3u8` exited with 0, and nothing played.

## Cause

The suffix chooses the format, and only one file was kept.

## Fix

A format that wrote more than one file is refused.

## Cost

The refusal comes after the encoding.

## Test

`tests/cli/test_import.py`, `test_watch_refuses_a_playlist`.
