# J259: An outage just short of a turn is miscounted, and one at the start of joined pieces is misplaced

Status: open
Found by: generated files, whose generators a model wrote.

## How it showed

With 8 bits and `sent`, 250 lost packets count as 256. In joined pieces of a narrow counter, an outage at the walk's
start may also move, and cut another in two. Of 150 generated walks, 6 were wrong, against 25 at 96c9162 and 53 in
0.4.0. 0.4.0 had two of the six right.

## Cause

The numbers step back by a few, as those of repeated packets do. `sent` then shows a whole turn.

## Fix

J253 takes a step back for a turn once it runs on through 32 repeats. [One attempt](../tables-short-turns.patch) did so
from two repeats on. It mended 266 of 268 wrong walks. But in all 482 walks with a few true repeats and an outage of
over a turn, the repeats drew the turn away and cut that outage in two. We dropped it. Asking that the repeats outnumber
the longest gap would spoil fewer, and was not tried. Where they do, the two walks give the same file.

## Cost

A wider counter avoids it.

## Test

`tests/bugs`, case J259. It exits 1.
