# T961: `import` takes a damaged WebM

Status: fixed
Found by: an independent tester, a model.

## How it showed

With one zeroed block, 163 of 180 frames were imported with status 0.

## Cause

FFmpeg's reader logs an error, skips on and exits with 0. Only two phrases were looked for.

## Fix

Any error of the container's reader refuses the file. MP4's is excepted: it finds frames by an index, and logs errors for chapters too. Damage inside a frame that no reader notices still passes.

## Cost

None.

## Test

`tests/cli/test_import.py`, `test_a_hole_in_a_webm_is_refused`.
