# F3: The replay of counts is milder than the walk, and the plan breaks

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

For an outage of 1 s every 25 s, counts asked for 274 slots and the same walk by packets for 308. On the walk that plan was `broken`. Quiet rows made an outage too short, and silent ones in mid-file vanished.

## Cause

Every row's losses were put at its start, so an outage across a row's end became two. A quiet row's scale was rounded down, and silence counted only at the end.

## Fix

`intervals.cpp` puts a row's losses at its end where that joins them with the next rows', the longest outage first. Counts now ask for 308 slots,
and for 311 against the walk's 311 with no spread. Quiet and silent rows lose what they lack of the mean, less what the next two rows count late.

We first took any silent row for an outage. But running totals may be read twice, so there it takes two.

## Cost

Plans from counts need more slots: 12% here. Stray losses of neighbouring rows are paired too. Stored runs hold their traces, and do not change. `Traces.ARowOfCountsIsOneOutage` pinned the old order, and pins the new.

## Test

`tests/cases`, case F3, and `Traces.AnOutageStaysWholeWhereverRowsOfCountsCutIt` and `QuietAndSilentRowsOfCountsLastAsLongAsOthers`.
