# C6: On a paused host, silent towers are called `missed`

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

Segments of which nothing was sent were `off_air` on one host, and `missed` on a paused one.

## Cause

When the verdict refused an excuse, it turned only `feed` into `off_air`.

## Fix

A claim that the towers' records refute makes every miss `off_air`. For that a tower makes a record even of a
segment that it did not send, and enters in `progress` each one that it begins to send, so that its gap proves
silence.

## Cost

One more record for each segment that is off air.

## Test

`tests/cases`, case C6. `MissingSlots.AreOffAirWhateverAHostClaimsIfTheRecordsShowThatOneWasNotSent`.
