# C24: With a spread, `run` says "off air" late by the whole spread

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

With a spread of 3 s, the notice came 3.8 s after the first lacking slot's air time. The manual promises 1 s.

## Cause

The watch walked the slots by number, and waited at each for its air time. A block's last slots are on air long after the next block's first.

## Fix

A slot that was sent is passed as soon as its block has begun. Only one that was not sent waits for its own air time.

## Cost

None.

## Test

`tests/cases`, case C24. `AirWatchTest.DoesNotWaitForTheEndOfASpreadBlockBeforeItTellsOfTheNext`.
