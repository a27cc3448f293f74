# Z1802: Open GOPs are damaged in silence, and the cure for key frames fails with x265

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

## How it showed

- `libx265 -g 30` lost 24 of 360 pictures over six changes of quality, and showed 4 damaged ones after a gap. MPEG-2 with B-frames did the same. `send` said nothing.
- With segments under 25 pictures, x265 was refused for its key frames, with the advice to give the `-force_key_frames` that it had.

## Cause

Both encoders make open GOPs by default, whose first pictures need the GOP before. And within its `min-keyint`, x265 makes a forced picture an
I-frame that is no key frame.

## Fix

A picture that is shown before its key frame gets a warning. It is no refusal, since a closed GOP may have such pictures too, and telling them apart needs the codec.
All advice on key frames now has `-flags +cgop`, with `-forced-idr 1` for H.264 and H.265, or the `-sc_threshold` without which FFmpeg refuses it for MPEG-2.

My first cure had only `-forced-idr 1`. The test, which follows the advice, showed that `-g 5` still left open GOPs.

## Test

`test_the_cure_for_key_frames_works`, and `Cutting.NamesTheCureForOpenGops`.
