# V407: A cut capture of HEVC passes once it has been copied into an MP4

Status: fixed
Found by: a model's test of 5a92f732.

## How it showed

A `.ts` that ends inside a frame is refused ([V366](V366-cut-transport-stream.md)). After `ffmpeg -i cut.ts -c copy cut.mp4`, it was imported with status 0,
and with one last picture that the decoder made up. So were copies of cut H.264 with CAVLC, VP8, VP9, MJPEG, Theora and FFV1 ([Y9](Y9-cut-frame-in-any-container.md) has the trial).

## Cause

`refuse_cut_frame` tried only transport streams.

## Fix

It tries every container. The last segment is decoded twice, once with other bytes after its last frame, which change only a picture whose frame is not whole.
H.264 and HEVC are tried as bare streams. VP8, VP9, Theora and MJPEG have no bare form, so they go into an AVI, where a frame is made longer by changing one number.
A superframe of VP9 ends in an index, which other bytes would hide. Finding that index shows that it is whole.

The refusal's command now writes an MP4 if the picture is turned or trimmed, and Matroska otherwise. Only a transport stream stays one.

The fix had been held back for fear of refusing cameras' files, whose frames may end in other units. So it was tried on the samples of three public repositories:
`gopro/gpmf-parser`, `quietvoid/dovi_tool` and the test data of `androidx/media`. They include GoPro's cameras, Pixel phones, Dolby Vision in H.264 and HEVC, HDR10+ and MV-HEVC.

| Files, under FFmpeg 5.1, with `--segment-ms 60000` | Before | After |
|---|---|---|
| Imported: 101 of H.264, 15 of HEVC, 6 of VP9, 1 of VP8, 13 of other codecs | 136 | 136 |
| Past this check, and then too large for one segment | 7 | 7 |
| Called cut short | 0 | 0 |

The false refusal that we did meet came from elsewhere, in a generated clip under FFmpeg 7. If a segment's first unit has 256 to 511 bytes, its length reads
`00 00 01`. FFmpeg takes that for a start code, writes the bare stream unconverted, and cannot decode it. The conversion is now asked for by name.

## What it cannot see

FFV1 was left out at first ([Z801](Z801-cut-frame-of-ffv1.md)). The decoders of AV1, MPEG-2, MPEG-4 and ProRes reported each cut by themselves.

## Cost

Two more starts of FFmpeg for each file, or three by way of an AVI.

## Test

Case V407, and in `tests/cli/test_import.py`: `test_a_file_that_ends_inside_a_frame_is_refused`, `test_a_superframe_at_the_end_is_no_cut`,
`test_a_length_that_looks_like_a_start_code_is_no_damage` and `test_the_whole_frames_of_an_upright_video_stay_upright`.
