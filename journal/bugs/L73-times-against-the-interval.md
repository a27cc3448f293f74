# L73: A column of times that contradicts `interval_ms` or `segment_ms` passes

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `interval_ms = 20` and times 100 ms apart, an outage of 15 s read as 3 s. Where a sender halved its rate for 80 s,
an outage of 6 s read as 3 s. Sizes with a row for each frame gave a 25th of the bitrate, which a note states. Release
0.4.0 does the same.

## Cause

A time with a tick for each row was held only to its own step, as its unit is not known. The reader of sizes does not
know `segment_ms`.

## Fix

A clock that is 1.5 times off throughout is refused, in a table of sizes too, whose reader now knows `segment_ms`. Within that, the
replay follows the clock, so a slow stretch lasts as long as it did. See [replay by time](../decisions/replay-by-time.md).

## Cost

Sizes whose times are meant for another `segment_ms` need a column `segment`.

## Test

`tests/cases`, case L73, `ReplayByTime.AnOutageOfNumberedPacketsLastsWhatTheClockSays` and `SizesTable.TimesMustBeASegmentApart`.
