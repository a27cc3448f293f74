# M111: Times that no heading calls times give no lengths

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Beside sequence numbers, times had no heading, or `recv_ts` or `arrival`. Outages of 400 ms in a slow spell were replayed as 133 ms,
and the plan took 116 slots for 135. Release 0.5.0 refused the file.

## Cause

A total of bytes may step as a time would, so since 234ee3c the replay followed only columns that were named as times.

## Fix

It follows every column that steps by the interval and can be no total: it has fractions, or runs on where numbers are missing.
Seconds since 1970 with a fraction are a time under any heading.

## Cost

Beside flags or counts, whole numbers still need a heading such as `time` to give lengths.

## Test

`tests/cases`, case M111.
