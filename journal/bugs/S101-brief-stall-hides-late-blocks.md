# S101: A brief stall hid late blocks from the judge

Status: fixed
Found by: reading the judge, for ways in which a planted bug could go uncaught.

## How it showed

On a made-up history, a stall of 0.2 s in segment 1 excused an overdue block in segment 5.

## Cause

The rule on late blocks passed over a host with any mark. One mark only says that a fault ended lately. It lasts for eight more segments, and a stall of 40 ms gives it to every host.

## Fix

Stalls that the lead covers now hide a late block only in the segments in which they excuse a miss.

## Test

`test_a_brief_stall_hides_a_late_block_only_in_its_own_segments`, in `tests/promises/test_time_rules.py`.
