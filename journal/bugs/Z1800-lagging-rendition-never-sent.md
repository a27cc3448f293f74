# Z1800: A rendition that lags is never sent, and one that stops costs everybody a segment

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

## How it showed

One ffmpeg made 180p and 720p with `-preset veryfast`. The 720p went in 2 segments of 12, the last two. The warning said to use one ffmpeg and
one preset, which was what had been done. And when one of two renditions stopped, all viewers lost one segment, or two if it was the lowest.

## Cause

A segment waited a fixed 500 ms for an upper rendition. That was too short for one that runs: x264 holds a picture for each of its threads, and takes more
threads for a larger picture. It was too long for one that has stopped, since the pacer skips the next segment after a wait of over 400 ms.

## Fix

The gatherer hears of each read, and so tells the two apart.

| Option | Against |
|---|---|
| A fixed wait of 300 ms | Nothing is skipped, but more renditions never go |
| A fixed wait of 3 s | Each encoder that stops costs three segments |
| Stopped means no byte for 250 ms | A stall of the one ffmpeg would send the lowest alone, and too early |
| **Wait up to 3 s, unless it gives no byte for 250 ms while the leader does** | The delay is that of the slowest encoder |

The wait counts from when the leader's segment was whole. Counted from the segment before, an encoder that is too slow could hold up all the others without
end. One that was left out is awaited again only within 2.5 s of the leader, so that one near the limit does not come and go.

The 720p now goes in 12 of 12, and so does x264's default lookahead beside `-tune zerolatency`. A rendition that stops costs no segment.

## Cost

An input that never gives a byte costs the first 3 s of the broadcast. When a rendition that lagged stops, the others lose as much as it lagged.

## Test

`GatheringFromALaggingEncoder.*`, and `Gathering.Waits*`.
