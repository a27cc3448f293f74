# M115: In counts, key frames shorten the outages between them

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Each second had a key frame of 60 packets, and 29 frames of about 3. Outages of 400 ms were replayed as 326 ms at most, and the plan
took 127 slots for 135. Polls of 1 s and 2 s without a column of times gave 240 ms and 126 slots.

## Cause

A row loses its share of its own time, as if its packets came evenly. Without a clock, each row lasts `interval_ms`.

## Fix

None yet. The counts do not say when in a row its packets were sent.

## Cost

A plan can come out too small. A row for each packet, with its time and sequence number, avoids it.

## Test

`tests/cases`, case M115. It exits 1.
