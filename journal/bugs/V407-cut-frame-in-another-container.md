# V407: A cut capture of HEVC passes once it has been copied into an MP4

Status: open
Found by: a model's test of 5a92f732.

## How it showed

A `.ts` that ends inside a frame is refused ([V366](V366-cut-transport-stream.md)). After `ffmpeg -i cut.ts -c copy cut.mp4`, it is imported with status 0,
and with one last picture that the decoder made up.

## Cause

`refuse_cut_frame` tries only transport streams.

## Fix

Not made. [An attempt](../patches/V407-every-container.patch) tries every container. It passes the case, and imports no spoiled picture from the tester's four cuts.
It was held back for two reasons, both from reading:

- Every MP4 of H.264 or HEVC could then be refused by it, and it was not tried on cameras' files, whose frames may end in other units such as Dolby Vision's.
- The refusal's command writes a `.ts`, which does not keep a turned picture's rotation. It should keep the container.

## Cost

One wrong picture at the video's end, and a last segment that lacks part of a frame's bytes.

## Test

`tests/cases`, case V407, which is expected to fail.
