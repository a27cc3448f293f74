# L73: A column of times that contradicts `interval_ms` or `segment_ms` passes

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `interval_ms = 20` and times 100 ms apart, an outage of 15 s read as 3 s. Where a sender halved its rate for 80 s,
an outage of 6 s read as 3 s. Sizes with a row for each frame gave a 25th of the bitrate, which a note states. Release
0.4.0 does the same.

## Cause

A time with a tick for each row was held only to its own step, as its unit is not known. The reader of sizes does not
know `segment_ms`.

## Fix

A trace is refused if its time, read in seconds or in the milliseconds that its heading names, steps 1.5 to 30 times as
far as `interval_ms`. That mends the first kind. Nothing was tried for the other two, for lack of time. A slow stretch
beside sequence numbers would need a replay at more than one rate, as L72 does.

## Cost

A time in tenths of a second needs `where = { time = "!none" }`. Of 6,000 generated sound files, none that was read is
now refused.

## Test

`tests/bugs`, case L73. It exits 1. `Traces.ATimeMustNotBeFarSlowerThanTheInterval` holds what is mended.
