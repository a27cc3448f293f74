# J347: Counts of a link that reorders packets read a few losses too many

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

In 61 of 2,000 generated iperf3 tables, up to 28 packets that were only late stayed lost, with a note on duplicates.
Running totals of such a link that loses nothing may be refused, as their losses rise and fall. Release 0.4.0 read both
rightly.

## Cause

A negative loss is taken only off the two rows before it. Where some packets are always late, the row that counted them
as lost may lie further back.

## Tried first

A late packet and a duplicate after a true loss give the same rows, such as losses of `1,0,0,-1`. [One
attempt](../patches/tables-late-packets.patch) took a loss back from any earlier row that had few. It mended 54 of the 61. But
it hid true losses in 340 of 500 files with duplicates, so we dropped it.

The refusal of running totals is not mended. For plain counts no reader can tell: the two walks above give the same file, and lose 0 and 1 packets. We read the loss. With rows of a second it is
also right for a broadcast, since a packet that is three seconds late has missed its deadline.

## Fix

We no longer choose. The file is refused until `surplus` is given. With `late`, a surplus mends the nearest earlier losses, up to 5 s and 1,000 packets back. Beside
`totals = true`, the key also lets a total of losses fall.

## Cost

Such a file needs a key.

## Test

`tests/cases`, case J347. It demanded one reading of a file that has two, and now demands it under the key.
