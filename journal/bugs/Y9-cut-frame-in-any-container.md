# Y9: A file that ends inside a frame is imported

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

An MP4 of VP9, with a fragment for each frame, was cut inside frame 90. `import` took it with status 0, and its last picture was made up.

It was one of many. We crossed 12 encodings with 12 containers, and cut each pair that FFmpeg can write and `import` takes at a half and at nine tenths
of a late frame. A made-up picture was imported from VP8, VP9, MJPEG, Theora and FFV1, in AVI, IVF, ASF and fragmented MP4.

## Cause

Three checks each covered a part: the complaints of the readers of MP4 and Matroska, a decoder's own errors, and [a check for transport streams](V366-cut-transport-stream.md).
Most readers hand on what there is of a frame, with only a warning. A fragmented MP4 has no index that points past the end, and these decoders report nothing.

## Fix

FFmpeg marks a frame of which it read less than the container promised. `import` lists the frames a second time without the marked ones, and refuses the file if
they are fewer bytes. That holds for any codec. It replaces "encode again" by "cut short" for H.264 too, whose advice would have kept the made-up picture.

ASF and NUT mark nothing, and a copy into another container loses the mark. [V407](V407-cut-frame-in-another-container.md) has the check of the frame itself, which covers those.

| Option | Why not |
|---|---|
| Read the mark from `ffprobe`'s flags | FFmpeg 5.1 does not print it. |
| Look for "Packet corrupt" in the log | It is a warning, so all warnings would have to be sorted, and its words are no interface. |
| Use the mark for transport streams too | It is also set where joined pieces count anew, which loses nothing. |

Ogg's reader drops a cut page whole. What is left is a shorter recording with true pictures, and imports as one.

## Cost

One more reading of the file, without decoding.

## Test

`tests/cli/test_import.py`, `test_a_file_that_ends_inside_a_frame_is_refused`.
