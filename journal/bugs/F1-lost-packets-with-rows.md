# F1: Lost packets that have rows are still read as arrivals

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

A trace that loses 300 of 3,000 read as losing none, when a lost packet's row had a blank, 0, -1, `n/a` or 999 beside round trips in seconds,
with a unit, or beside times of day. Ten missing rows switched the guard off. The `where` that it offered dropped a final outage.

## Cause

The guard compared every cell with the first row's, and took all text and all values up to 1 for marks, so that marks and measurements
looked alike. It wanted 32 marks for each missing number. `where` removed rows before the range of numbers was known.

## Fix

`marks.cpp` sorts a column's cells into kinds: measurements, each word, codes, sentences, and the lowest or highest value if it is no
measurement. All but the commonest kind may be marks. Two are enough for a refusal, unless they would add under a twentieth to the loss.

The suggested rule was more marks than missing numbers, and over 8. That still reads 400 lost for 700, and misses 5 in a short trace. But our
stricter rule refused RTP's marker bit, which an old test caught. A flag has no shape to tell it by, so its heading decides where it can.

A column stays under the guard after `"!VALUE"`, since it may have a second mark. Rows that `where` removes at either end extend the range, if
others like them fill gaps. If none does, they may be a warm-up, and the refusal asks for `first` and `sent`.

## Cost

More files are refused until `where` says what a column's words mean.

## Test

`tests/cases`, case F1, and `Traces.EveryKindOfMarkIsSeenAndItsKeyGivesTheLoss`.
