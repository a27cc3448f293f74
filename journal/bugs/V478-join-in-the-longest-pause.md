# V478: Whole pieces are called damaged if they are joined in the video's longest pause

Status: open
Found by: a model's test of de4561a9, which had caused it.

## How it shows

A video has one pause of 200 ms. It is cut there, between key frames, and the pieces of transport stream are joined again. `import` says that packets are lost, although every picture is there.

## Cause

The fix of [V402](V402-lost-transport-packets.md) takes a skip of the counter before the longest pause for a lost frame. A join skips too.

## Why it is open

No fix was built. Sparing every skip to 0 would pass one loss of whole frames in 16, and spoil pictures. The counters of the program's tables also begin anew at such a join, which may tell the two apart.
We kept V402's fix, since spoiled pictures with status 0 are worse than this refusal.

## Test

Case V478, which is expected to fail.
