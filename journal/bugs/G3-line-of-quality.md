# G3: The predicted line of "Quality against loss" is up to 36% too low

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

In the report of `bad-day.toml`, the line for `back` gave 855 kbit/s at 70% loss, where phones got 1,335. It
even rose from 55% to 60%.

## Cause

That of [U1](U1-xor-bound-is-false.md), seen from the other side. A point has four batches. When one of them was
the one in six that had its XOR rows judged, it counted six times.

## Fix

As U1. No change to the line itself was needed.

## Cost

See U1.

## Test

It has no script. `Audit/WithXorRows` sets two points of the line against real decoders, and
`Headroom.TheLineOfQualityFallsAsPhonesDo` takes the case that showed it.
