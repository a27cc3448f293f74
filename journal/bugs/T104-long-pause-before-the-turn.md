# T104: With long segments, one pause makes the run `incomplete`

Status: fixed
Found by: two independent testers, who are models. The second filed it as T207.

## How it showed

A pause of 2.8 s in a segment of 4 s made nobody absent, and left up to 10,831 outcomes `in_doubt`.

## Cause

Since [C2](C2-pause-before-the-turn.md), a pause counts only in the last second before a short deadline. But a crowd is sized to use a whole frame's time.

## Fix

A pause of 1.5 s or more, of a host or a receiver, counts anywhere in that frame's time. To count from the block's opening would let one pause excuse
every segment of a long spread.

## Cost

Such a pause now excuses the segment even if the crowd had time to spare. What a briefer pause costs before the last second is still `in_doubt`.

## Test

`FaultSweep.OneFaultOfAHostLeavesNoDoubtAndExcusesOnlyWhatItOverlaps`. The judge's turn follows.

## A briefer pause

Its doubt is no bug. A crowd that fits and loses 1 s to a pause leaves the same outcomes as one that is too slow anyway, since nothing shows how long its unplayed phones
would have taken. A sure miss is wrong for the first. Absence is wrong for the second, and was tried in [C2](C2-pause-before-the-turn.md): brief pauses then excused a whole run.
