# Z1801: A stalled input holds its last segment, and a named pipe takes no second encoder

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

## How it showed

- Over UDP, 125 of 150 pictures went. The rest waited for a key frame that never came.
- When the encoder began again, those stale pictures went, and its first new segment was skipped for them.
- A second ffmpeg on one rendition's named pipe blocked until `send` ended, though the manual said that a rendition may come back.

## Cause

Only a key frame or the pipe's end closed a GOP, and an end was for good. A GOP that a leap of the timestamps had closed waited in the gatherer until the next one was whole.

## Fix

An input that is silent for one and a half segments, and at least a second, counts as ended until it is heard again. An ended pipe is read every 10 ms
for a new writer. The cutter says when a GOP broke off, and that goes at once.

A shorter limit was rejected on paper. What follows a stall has no key frame and is lost, and an encoder that is late by under 400 ms now loses nothing.
Opening the pipe again would spare the reads, but one of the shell's, such as `<(ffmpeg ...)`, would then signal its end without pause.

150 of 150 pictures go, and three runs of an encoder lose none, where they lost 63 of 264.

## Cost

The last segment comes 1.5 s late, so receivers count a miss before it.

## Test

`test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one`, and `Gathering.GivesWhatBrokeOffWithoutWaitingForMore`.
