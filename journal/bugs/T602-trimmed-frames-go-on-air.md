# T602: `import` ignores edit lists

Status: fixed
Found by: an independent tester, a model.

## How it showed

A clip that was trimmed without encoding was 6 frames out of step with its transcode, or was refused as longer. In AV1 the hidden frames even passed the check of pictures, since its decoder hands them out.

## Cause

Times and lengths counted hidden frames.

## Fix

Only shown frames count. A track with hidden frames is refused, and its mending command leaves them out by their times.

## Cost

Such a file must be encoded again.

## Test

`tests/cli/test_import.py`, `test_trimmed_frames_stay_off_air`.
