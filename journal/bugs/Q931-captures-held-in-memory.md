# Q931: All captures are held in memory at once

Status: fixed
Found by: an independent tester, a model.

## How it showed

Forty captures of six minutes took 3,052 MB. 150 pass the limit of packets, and were not refused until all 12 GB were read.

## Cause

Every file was read first, and its bytes were kept for the later points of a sweep.

## Fix

Each file is reduced as it is read, and the limit is checked after each. A sweep keeps the fates. Tables are still kept whole, since each point may read them with other keys.

## Cost

A sweep that names one capture in two different lists of files reads it twice.

## Test

`test_captures_are_not_held_in_memory_together` in `tests/cli/test_probe.py`.
