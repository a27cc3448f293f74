# F4: Negative losses erase real outages from long before

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

An outage of 4 s, followed by 25 minutes with a duplicate now and then, read 0 lost for 1,000. 204,000 such rows took 99 s. With only `sent` a total, `--totals` read 24 for 7,272.

## Cause

A negative loss walked back to the file's start. One answer about totals held for both columns.

## Fix

Losses are taken back from the two rows before, and the rest are noted as duplicates. A column that keeps rising beside one that falls as far as it rises is refused.

## Cost

Duplicates right after an outage still shorten it: here by 2 of 1,000.

## Test

`tests/cases`, case F4.

## What is left

[KA33](KA33-duplicates-shorten-an-outage.md).
