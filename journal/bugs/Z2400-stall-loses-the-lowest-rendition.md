# Z2400: In chunks, half a second's stall lost the whole lowest rendition

Status: fixed
Found by: the [second check of the early start](../checks/early-start-again.md), by a model that had not written it.

## How it showed

An encoder with 280 kbit/s of pictures and 128 of sound stood still from 300 to 800 ms of a segment. `send` said that it "goes without rendition 1", and receivers missed the segment.
The manual says that the lowest loses only its last pictures.

## Cause

Zeros took half the room. The cut that makes the lowest fit took only pictures, and the sound alone was more than what was left.

## Fix

It cuts the pictures that have not gone ahead, then sound, and last the pictures that are on air already, since those free only their descriptions. The warning names the sound.
Cutting both at one time would be one rule fewer, but then the smallest excess would make a hole in the sound.

That stall now costs 10 pictures and no sound, with the reserve of [Z2001](Z2001-no-slack-after-the-last-chunk.md). One of 600 ms from 100 ms costs 12 pictures and 7 frames of sound.
A segment is still lost if not even its key frame fits.

## Test

`Filming.AfterAStallTheLowestRenditionLosesSoundAndKeepsThePicturesThatWentAhead`, which fails if sound is never cut.
