# M117: Flags of a sender with a slow spell are read only without their times

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Flags came 200 a second, and 50 a second for 100 s. They are refused, also with `skips`. The `where = { 1 = "!none" }` that the refusal
offers replays outages of 400 ms as 133 ms, and the plan takes 116 slots for 135.

## Cause

A slow spell looks like missing rows, and a column that `where` names is no clock.

## Fix

None yet. Following that column would stretch one packet over each pause of a logger, which thins out the losses.

## Cost

A plan can come out too small. Times with the sequence numbers that arrived, as `received-seq`, avoid it.

## Test

`tests/cases`, case M117. It exits 1.
