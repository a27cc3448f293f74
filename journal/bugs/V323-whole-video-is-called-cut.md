# V323: A transport stream whose video is whole is refused as cut short

Status: fixed
Found by: a model's test of a40e23f6.

## How it showed

`import` refused a whole `.ts` with padding after it, and one that ended inside a null packet or a packet of sound.

## Cause

The fix of [V366](V366-cut-transport-stream.md) asked only whether the file ends in whole packets.

## Fix

A file is refused only if its part of a packet has the video's PID. Zeros at its end do not count towards that packet.

The first try counted them, and left such files to the check of the last frame. That imported a damaged picture from 3 of 18 files that were cut and
filled up with zeros. Now none of 54 cuts does, in H.264 and HEVC with packets of 188, 192 and 204 bytes. All 18 whole or padded files import.

## Cost

A padded file is still refused if its last packet is of video and itself ends in zeros: a cut one looks the same.
After very long padding, such as 100,000 zeros, FFmpeg itself reports damage, and the file is refused for that.

## Test

`tests/cli/test_import.py`, `test_what_follows_a_whole_video_is_no_cut` and `test_zeros_hide_no_cut`.
