# T612: VP8 beside an upright MP4 is refused with no cause

Status: fixed
Found by: an independent tester, a model.

## How it showed

The message was "Error initializing output stream".

## Cause

One turned track puts all in MP4, which cannot hold VP8.

## Fix

A track that Matroska holds and MP4 does not is named, with its mending command.

## Cost

That rendition is encoded again.

## Test

`tests/cli/test_import.py`, `test_vp8_beside_an_upright_video_is_mended`.
