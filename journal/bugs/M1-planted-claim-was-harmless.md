# M1: The planted bug `claim-from-silence` was no longer reached by its schedule

Status: fixed
Found by: CI.

## How it showed

The judge found no violation in the build with that bug, three times out of three.

## Cause

The judge was right: all 4,575 struck outcomes were `off_air`, and none was absent. The patch grants a host's claim without asking whether anything was on air.
Since [J102](J102-trickling-feed.md), a host whose feed has failed claims only a block whose whole way it was away for. The schedule's pause of 3.8 s covers no whole way,
so no host made a claim, and the patched line decided nothing.

## Fix

The patch and the old schedule are unchanged. The new schedule `whole_blocks_away_while_towers_are_dead` keeps two hosts away for 5.8 s, which covers two ways.
With the patch, the judge objected in 3 runs of 3, to 240 phones that were `paused` in segment 6. Without it, 3 runs of 3 were `broken` with no violation.

## Cost

One more trial in CI.

## Test

The planted bug itself.
