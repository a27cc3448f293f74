# V241: `watch` gives every picture the size of the first segment

Status: fixed
Found by: an independent tester, a model.

## How it showed

A clip that grew from 64x32 to 256x128 was written at 64x32, and a square picture was stretched.

## Cause

Only segment 0 was measured.

## Fix

Every segment is measured. The screen is the largest picture, and any other shape gets black bars.

## Cost

One more `ffprobe` for each segment.

## Test

`test_watch_keeps_pictures_that_grow_or_change_shape`.
