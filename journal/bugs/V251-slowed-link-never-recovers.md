# V251: A host whose link has slowed both ways is never confirmed again

Status: fixed
Found by: a model's trial of KA16.

## How it showed

As [KA16](KA16-lasting-delay-leaves-doubt.md), of which this is the mended part. The doubt lasted to the end of the run.

## Cause

The host kept timing its blocks by bounds that it could no longer prove.

## Fix

It slowly times them earlier, by up to 0.4 s.

## Cost

Its phones have 1% less time meanwhile.

## Test

`ProvableClockTest`, and the case V251.
