# V367: `watch` stretches a lower rendition of another shape

Status: fixed
Found by: a model's test of 1033be44.

## How it showed

A phone that played a square rendition was shown a picture that filled the 2:1 screen of the top one.

## Cause

Each segment's shape was taken from its top layer alone.

## Fix

The shape is that of the piece that is played. One that differs only by rounding a side, as 426x240 does from 16:9, still fills the screen.

## Cost

None.

## Test

`tests/cases`, case V367.
