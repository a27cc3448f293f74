# C12: A short death of the towers turns a cut host into misses

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

Both towers were dead for 0.9 s, which the lead absorbs. One segment had no record, so a cut host was present
in it.

## Cause

A tower's record waits 1.5 s for the collectors' answers, in memory. The new rules alone only turned the miss
into a doubt.

## Fix

Each batch names the collectors that its host heard all through the block's way, and a host that lacked no
slot speaks for the towers. Bridging the hole from the records on either side was rejected as a guess.

## Cost

Three bytes in a batch.

## Test

`tests/cases`, case C12. `MissingSlots.AHostThatWasFedSpeaksForTheTowersAboutTheCollectors`,
`Collectors.AHostNamesOnlyThoseThatItHasHeardAllTheWhile`.
