# N101: A host's return took back the decodes and misses of its preview

Status: fixed
Found by: two independent testers, models, at 673c98f4. N102 and N205 are the same bug.

## How it showed

- A stand-in was killed between a turn's end and its seal, and came back on its disk. Its 100 guests had been exported as timely, and the next fetch called them `down` (N101).
- A host was paused after it had played a segment, and woke later. 66 radio misses and 134 decodes became `paused`, and `broken` became `incomplete` (N102, N205).

## Cause

A preview gave way to any batch or draft of its process, so that a host which reports would be judged as before previews. But a draft has no guests, and a woken host calls its whole turn `paused`.
So a weaker report replaced a sure one without passing through the precedence.

## Fix

That rule is gone. A preview is a report under an id of its own, and competes seat by seat. Its process's late try still goes first. `export --all` lists previews too.

Having the host keep what it previewed was the other way. It would not mend a draft, whose process is dead.

The judge had copied the rule, and lost it too. So it now demands that a stored preview counts.

## Cost

After a pause that is too brief for a collector to store the preview, the turn is still `paused`. Nothing that was stored changes then.

## Test

`PreviewsTest.NoLaterAbsenceOfItsOwnProcessTakesBackADecodeOrAMiss` and `ItsGuestsOutliveABatchOrADraftThatLacksThem`. They replace a test that pinned the old rule.
