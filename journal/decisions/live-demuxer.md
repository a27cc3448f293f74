# Who reads an encoder's MPEG-TS

Testers gave `send` the streams of other muxers, and a dozen lost pictures (Q801 to Q815, Q709, Q711, Q417). FFmpeg plays nearly all of them.
Our demuxer trusted the flag of random access, the DTS and a table that never changes. libavformat had been [rejected on paper](live.md), so both were built.

| Design | What it is |
|---|---|
| **Our own, with the video's syntax** | `PictureReader` reads three bytes after each start code: the picture's type, and the parameter sets. About 330 lines more. |
| libavformat, probed | Its demuxer, its parsers and `dump_extra`, behind the same `push()`, after `avformat_find_stream_info` |
| libavformat, unprobed | The same without that call |

Each input is 8 s of H.264 and AAC with 200 pictures and 8 key frames, fed one TS packet at a time to FFmpeg 5.1.9.
A delay is the number of pictures that began after a key frame before the demuxer told of it. A segment cannot go until then.

| | Our own | Probed | Unprobed |
|---|---|---|---|
| Delay of each segment | 0 pictures | 2 (80 ms) | 2 |
| Delay of the first key frame | 0 | 22 to 24, and 102 with few timestamps | 2 or 3 |
| Flags on all pictures, or on none | 8 key frames | 8 | 8 |
| Parameter sets once, in H.264 and H.265 | 8 of 8 have them | 8 of 8 | 1 of 8 |
| B-frames with no DTS | All timed, by the cutter | 1 untimed | 198 untimed |
| A PTS on every fifth picture | 40 units of five pictures | 160 untimed | 160 untimed |
| A new table, a table behind another, sound of type 0x90 | Right | Right | Right |
| One frame of sound before the first table | Lost | Kept | Kept |

Our own stays. libavformat is right only when it probes, and then still leaves pictures without a time to us. It costs two pictures of delay, where one
was expected, and a thread for each input, since it pulls its bytes. To keep it out of a node's start it would have to be loaded by hand:
starting `ffprobe` takes 70 ms here. The receiver would also need a stream type and descriptors for each of its codecs, which now pass through unread.

With the winner, `bench/live_trial.py` ran for 60 s on three busy cores. No seat missed its target, the worst delay was 3,057 ms against 3,060 before,
and a segment waited 10 ms in the median.

The libavformat side was measured as a demuxer alone. It was never wired into `send`, so the testers' scripts ran only against the winner.
It is kept as [a patch](../patches/live-libavformat.patch).

What FFmpeg plays and `send` still does not: MPEG-TS with no tables at all, video of a private stream type, and codecs other than MPEG's six.
