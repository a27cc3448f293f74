# Y1: `import` takes no file under FFmpeg 7 or 8

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

Every `import` ended with status 2, and blamed the video. The manual says "5.1 or later", and CI has only Debian 12's 5.1.

## Cause

The command that hashes pictures passed `-autoscale 0`. FFmpeg 7 made that option a plain switch, so it took `0` for the name of an output.

## Fix

`-noautoscale`, which 5.1 knows too. We expected more differences behind the first, and found none in the product:

| FFmpeg | From | `tests/cli/test_import.py` | The cases of video |
|---|---|---|---|
| 5.1.9 | Debian 12 | pass | pass |
| 7.1.1 | conda-forge | pass | pass |
| 8.1.2 | conda-forge | pass | pass |

V455 and V478 are open, and show under all three. To repeat it, put another `ffmpeg` and `ffprobe` first on `PATH`. conda-forge's builds cannot encode Theora, so one test is skipped with them.
Newer versions notice two kinds of cut by themselves, in MJPEG and in FLV, and the refusal then says "damaged" instead of "cut short".

## Test

`tests/cli/test_import.py`, `test_no_switch_of_ffmpeg_7_is_given_a_value`. It puts a strict stand-in before any FFmpeg, so CI needs no second one.
