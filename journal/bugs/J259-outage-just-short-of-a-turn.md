# J259: An outage just short of a turn is miscounted, and one at the start of joined pieces is misplaced

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

With 8 bits and `sent`, 250 lost packets count as 256. In joined pieces of a narrow counter, an outage at the walk's
start may also move, and cut another in two. Of 150 generated walks, 6 were wrong, against 25 at 96c9162 and 53 in
0.4.0. 0.4.0 had two of the six right.

## Cause

The numbers step back by a few, as those of repeated packets do. `sent` then shows a whole turn.

## Fix

Where `sent` lacks a turn and a few numbers come again, they are the outage if they are the only such place, outnumber the longest
gap, and nothing else is lacking. Otherwise the file is refused with the line. Beside a clock, the times tell.

A joined piece of a narrow counter that counts straight on from one that lacks part of `sent` is refused until `first` is given.

[An earlier attempt](../patches/tables-short-turns.patch) took every step back through two repeats for the turn. It mended 266 of 268 wrong
walks, but cut the outage in two in all 482 walks that also had a few true repeats.

## Cost

True repeats beside an outage of over a turn need `replies = false`.

## Test

`tests/cases`, case J259, `ReplayByTime.AnOutageJustShortOfATurnKeepsItsLength` and `Spots.ANarrowCountThatBeganBeforeItsFirstRowNeedsFirst`.
