# S304: `watch` squeezes a picture with wide pixels

Status: fixed
Found by: an independent tester of real video, who is a model.

## How it showed

A picture with the 64:45 pixels of widescreen PAL came out 30% too narrow.

## Cause

`watch` writes square pixels, but kept their number.

## Fix

The width is counted in square pixels.

## Test

`test_wide_pixels_keep_the_shape_of_the_picture` in `tests/cli/test_import.py`.
