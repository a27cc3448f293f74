# M304: "And 11 more" counts ranges, and reads as segments

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

An event's cost read as 57 segments, where it was 286.

## Cause

The list of ranges was cut short like a list of names.

## Fix

Over four ranges are told as "286 segments between 4 and 900", for events and faults. The starts of shedding end in "more times". The
terminal already gave the total.

## Cost

Such a sentence no longer names the first ranges. The chart and the JSON have them all.

## Test

`test_scattered_misses_are_counted_in_segments` in `tests/cli/test_report_page.py`.
