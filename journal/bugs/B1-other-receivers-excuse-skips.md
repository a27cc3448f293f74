# B1: Other receivers' rows hide the rows that the chosen one never wrote

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

Two or four phones take turns in one file, and `where` picks one. Its outage of 600 packets read as 300 or 150, and 600
scattered losses as 52 or 1.

## Cause

A stretch that `where` leaves out is no outage, so each row left out excused some of a leap in the time. Another phone's
rows take none of this phone's time.

## Fix

Rows that were left out excuse a leap only if they are a stretch of the same stream. Another stream gives itself away,
since its rows also lie where the time has no room for them. The usual distance between rows is gone as an idea.

The tester proposed to excuse only where that distance is 1. A sparse stream, such as a position each second, would then
still hide part of an outage.

## Cost

If `where` both picks a receiver and cuts out a stretch, the stretch now looks missing. The file is refused, and `skips`
would count it as lost.

## Test

`tests/cases`, case B1. `Traces.SkipsAreCountedExactlyHoweverManyAndWhateverLiesBetween` and
`Traces.AStretchThatWhereLeavesOutIsNotMissing`.
