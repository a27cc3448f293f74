# V366: `import` takes a transport stream that is cut short

Status: fixed
Found by: a model's test of 1033be44.

## How it showed

A `.ts` of HEVC that ended inside a frame was imported with status 0, with a last picture that the decoder made up. One of H.264 passed if it
ended inside a packet between two frames.

## Cause

A transport stream has no index and no length. FFmpeg drops half a packet in silence, and its decoder of HEVC reads on past a frame's end.

## Fix

The file must not end inside a packet of its video ([V323](V323-whole-video-is-called-cut.md)).
Its last segment is also decoded twice, once with other bytes after it: that changes only a picture whose frame
is not whole. The refusal has a command that drops the last frame without encoding.

`-err_detect explode` reported none of four such frames of HEVC. A last packet without stuffing is no proof, since one whole frame in 184 ends so.

In 96 random cuts of 12 encodings, no damaged picture was imported. None of 68 whole files was refused. A stream that ends between two packets and
between two frames is a shorter recording, and imports as one.

## Cost

Two more starts of FFmpeg for each transport stream. A capture that was ended inside a packet of its video needs the command first.

## Test

`tests/cli/test_import.py`, `test_a_cut_transport_stream_is_refused`.
