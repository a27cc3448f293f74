# J247: A narrow counter's long outage is refused with keys that were given already

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

With `wrap_bits = 12`, an outage of over half a turn was told to give `wrap_bits`. Without it, the width was not named.

## Cause

One sentence served every jump.

## Fix

The refusal gives the length of the outage if the width is known, and otherwise the width that fits. It stays a refusal,
since a sender that starts again looks the same.

## Cost

None.

## Test

`tests/cases`, case J247. `Traces.AJumpOfANarrowCounterIsRefusedWithTheKeysThatItLacks`.
