# V240: A trace's summary is read as a packet

Status: fixed
Found by: the test of generated tables.

## How it showed

A last row of `Max|1` under 119 flags gave 120 packets, and one more loss.

## Cause

Seats, sizes and counts looked for summaries, but flags and sequence numbers did not.

## Fix

They follow the rule of sizes, where the last row begins with a word.

## Cost

Such a row must be removed.

## Test

`test_traces` in `tests/cli/test_generated_tables.py`.
