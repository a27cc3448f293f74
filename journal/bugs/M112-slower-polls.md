# M112: Counts that are polled more slowly for a stretch are refused

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A steady sender was polled every 2 s for 100 s, and else every second. The file was refused for missing rows, and `skips` read
10,120 packets as lost for 720. Release 0.5.0 read it.

## Cause

A late count had to stand out from its neighbours, and here they were all late.

## Fix

If the packets of every skip are in the row beside it, those rows last longer, and none is missing.

## Cost

A file that has such a stretch and also lacks rows is still refused, and `skips` reads it too harshly.

## Test

`tests/cases`, case M112.
