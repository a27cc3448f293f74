# V402: `import` takes a transport stream that lost packets

Status: fixed
Found by: a model's test of 5a92f732.

## How it showed

Of 40 captures that each lacked one datagram of 7 packets, 29 were imported with status 0. 8 of them had 7 to 23 spoiled pictures of 75, and 4 lacked a frame.

## Cause

FFmpeg only warns where the continuity counter skips, and a decoder may make up the rest. The pieces were compared with the damaged file's own pictures.

## Fix

`import` reads the counter of the video's PID. Joined pieces skip too, so a skip refuses the file only with evidence of a loss:

- The packet after it begins no frame.
- The frame after it is no key frame, and comes over 1.5 times as late as any that follows no skip.
- Other bytes at the skip change a picture, so the frame before it is not whole, as in [V366](V366-cut-transport-stream.md).
  This is tried only for H.264 and HEVC, and where the packet before the skip has no stuffing.

A packet that is marked as damaged counts as lost. The standard allows a packet to be sent twice, but FFmpeg 5.1 reads both, and that imported spoiled
pictures too. So a repeat counts as a skip, unless it ends its frame.

FFmpeg's own warning was not used: it does not say whether the skip lies inside a frame or between two.

In 126 losses of 1 to 21 packets in CABAC, CAVLC and HEVC, no spoiled picture was imported, and the new check refused no file whose pictures were all there.
One file was imported a frame short: [V455](V455-loss-that-looks-like-a-join.md). These still import: pieces joined at key frames or at any frame,
packets of 192 and 204 bytes, padding between pieces, a constant rate, a counter that never moves, lost sound, and a capture that begins inside a packet.

## Cost

One more reading of each transport stream. If a frame fills its last packet before a join, as one in 184 does, the file is also copied and decoded twice more.
A file that lost or repeats only filler inside a frame is refused, although its pictures are whole.

## Test

`tests/cli/test_import.py`, `test_a_transport_stream_that_lost_video_is_refused` and `test_joined_pieces_that_count_anew_have_lost_nothing`.
