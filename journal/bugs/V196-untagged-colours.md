# V196: `watch` shows an untagged rendition in wrong colours beside a tagged one

Status: fixed
Found by: an independent tester, a model.

## How it showed

#1fbe3f was shown as #14a73d.

## Cause

A segment that named no colour matrix was shown by that of the one before.

## Fix

It gets the matrix that players guess: BT.709 above 576 lines, and else BT.601.

## Cost

One more `ffprobe` for each segment.

## Test

Case V196.
