# Z1803: The page of `receive --http` sometimes stands still for 9 s at its start

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

## How it showed

The browser's test took 20 s in place of 10, in about one run of 25. It was not slow to buffer: the video stood at 1.00 s while the buffer
grew from 1.28 s, until hls.js leapt to the live end.

My first guesses were a missed segment and a busy machine. The buffer of hls.js stays in one piece over a miss, and load only slows the test's encoding.

## Cause

FFmpeg holds sound back, so an entry's sound begins up to 350 ms before its pictures. hls.js counts the playlist's times from the sound, and moves its
start to the first picture only if that is within 250 ms. Here the distance was 280 ms. That it usually got away is, by reading, because it also adds the playlist's age.

## Fix

`startOnSegmentBoundary`, with which hls.js always starts at the first picture that it has.

## Test

`test_a_browser_plays_the_page_through_changes_of_quality[as-built]` now holds sound back for 600 ms, and wants the start of the buffer played.
It failed three times of three without the fix.
