# M106: Beside coarse or jittery times, `skips` takes a sender's slow spell for missing rows

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

Flags came 50 a second, and 20 a second for 8 s. With `skips` beside whole seconds, 240 packets read as lost, for none. Release 0.5.0
has the same rule. Without `skips` the file is refused.

## Cause

A fade that takes 30 rows of each of those seconds gives the very same file.

## Tried first

No reader can tell from that file, and `skips` says to read the fade. Where a dozen ticks in a row lack as many rows, a fade is unlikely,
and `skips` is refused. [A wider rule](../decisions/replay-by-time.md#options) also caught most jittery spells, but refused true fades.

## Fix

It is no bug, and the reader did not change. A trial shows that it chooses nothing: with no key the file is refused. `skips` says that the rows were
lost, and reads 240 of 6,000. `where = { time = "!none" }`, which the refusal names too, says that they are whole, and reads 0 of 5,760.

## Cost

One file with both a slow spell and missing rows needs sequence numbers.

## Test

`tests/cases`, case M106. It gave the key for a fade and expected a slow spell. It now checks the refusal and both keys.
