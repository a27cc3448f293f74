# V122: Sizes pass although their rows last otherwise than `segment_ms`

Status: fixed
Found by: an independent tester, a model.

## How it showed

Rows of 1 s passed for segments of 2 s, at half their bitrate, beside `EXTINF`, `seconds`, or `start` and `end`. So did a `duration` beside `segment`.

## Cause

Only a `duration` counted as a length, and only in a table without numbers. Times that step by 1 passed for the rows' numbers.

## Fix

Each of these gives the rows' lengths, which are held against `segment_ms` whether the rows are numbered or not.

## Cost

A length in a unit of its own needs `ticks` or `frames` in its heading, also in a numbered table.

## Test

`tests/cases`, case V122.
