# F2: Missing and doubled rows pass, although another column shows them

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

Counts whose `time` skips 30 s read 0.8% for 10.7%. Two seats in turn were one walk. Sizes lost ten segments, or took a row for each layer.

## Cause

No reader looked at the steps of a column that it did not read.

## Fix

`clocks.cpp` is the one check, for all tables. It finds a column's usual step, and follows by how many rows each reading is late. Only a
lasting change counts, so jitter and a delay that is made up for pass. A row that is larger than usual, or follows rows that `where` left out,
may leap by that much. The new key `skips` reads the skipped rows as lost. Filling them in unasked would be a guess, since the logger may have paused.

Wrong guesses that the tests showed:

- The median is a biased step: times that jitter as 21, 21, 18 ms hid a missing row. It is now the mean of the steps near the median.
- A slow total of rare events looked like a counter with doubled rows. A column that stands in a quarter of its steps is no clock.

A coarse clock and two receivers in turn look alike, and only `interval_ms` tells them apart. Beside sequence numbers, a capture's frame numbers
skip for other traffic, so they count only against numbers that never skip.

## Cost

A trace has one more key. A logger that drops a beat now and then is refused until `skips` or `where` is given.

## Test

`tests/cases`, case F2, and `Traces.EveryKindOfClockShowsMissingRowsAndItsKeyGivesTheLoss`, `DelaysCoarseTimesAndTotalsAreNoMissingRows` and `RowsThatComeTwiceAreRefused`.
