# C8: A pause across the end of a run is sometimes not noticed

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

In 19 of 171 such pauses the last segments were `missed`.

## Cause

The host was stopped just after it had looked for a pause. On waking it found its receivers done, and sealed
everything in the same tick.

## Fix

It reads how far its receivers have got before it looks.

## Cost

None.

## Test

`tests/cases`, case C8. The case is the test: none of its 45 pauses was missed.
