# J260: With a spread, "off air" still comes late if the block before lacks its end

Status: fixed
Found by: the fixer of tests that fail by luck, who is a model. The fix of C24 left it.

## How it showed

Case C24 failed on busy cores: the notice came at 7.6 s, for slots that were lacking from 4 s on. The manual promises 1 s.

## Cause

The case stops the towers just as they finish sending segment 3. It had passed only because their word of that reached the operator first.
Otherwise the watch waited at the first unsent slot of segment 3, which a spread of 3 s puts on air long after the first of segment 4.

## Fix

While it waits for such a slot, the watch looks through the later blocks that have begun. We first meant to give the slot up when the next block begins.
But a tower that returns can still send it in time, and the notice would have named a segment that was whole.

## Cost

The notice names the segment that lacked a slot first in time. The one before it may then lose its end too, within the same gap.

## Test

`tests/cases`, case J260. `AirWatchTest.NorForSlotsOfItThatMayYetBeSent`.
