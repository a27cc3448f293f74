# M106: Beside coarse or jittery times, `skips` takes a sender's slow spell for missing rows

Status: open
Found by: generated files, whose generators a model wrote.

## How it showed

Flags came 50 a second, and 20 a second for 8 s. With `skips` beside whole seconds, 240 packets read as lost, for none. Release 0.5.0
has the same rule. Without `skips` the file is refused.

## Cause

A fade that takes 30 rows of each of those seconds gives the very same file.

## Fix

No reader can tell from that file, and `skips` says to read the fade. Where a dozen ticks in a row lack as many rows, a fade is unlikely,
and `skips` is refused. [A wider rule](../replay-by-time.md#options) also caught most jittery spells, but refused true fades.

## Cost

The error is on the cautious side. Sequence numbers avoid it.

## Test

`tests/cases`, case M106. It exits 1.
