# V403: `watch` shrinks a rendition that is larger than the costliest one

Status: fixed
Found by: a model's test of 5a92f732.

## How it showed

A phone that played 640x360 at 200 kbit/s was written at 320x180, the size of a rendition of 600 kbit/s.

## Cause

Renditions are ordered by their bytes, and only the last was measured for the screen.

## Fix

Every rendition of each segment is measured.

## Cost

`watch` starts `ffprobe` once more for each lower rendition of each segment.

## Test

`tests/cases`, case V403.
