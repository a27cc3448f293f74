# T961: `import` takes a damaged WebM

Status: fixed
Found by: an independent tester, a model.

## How it showed

With one zeroed block, 163 of 180 frames were imported with status 0.

## Cause

FFmpeg's reader logs an error, skips on and exits with 0. Only two phrases were looked for.

## Fix

Any error of the container's reader refuses the file. MP4's is excepted: it finds frames by an index, and logs errors for chapters too.

A frame that the decoder gave up was missing from both the file's pictures and its piece's, so the two agreed. A piece must now decode without an error.
Damage that leaves a valid stream cannot be seen: 512 zeroed bytes within a frame of VP8, VP9 or AV1 decoded without a word. That imports as it plays.

## Cost

None.

## Test

`tests/cli/test_import.py`, `test_a_hole_in_a_webm_is_refused` and `test_a_frame_that_cannot_be_decoded_is_refused`.
