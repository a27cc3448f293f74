# C37: A kill at the end of a harmless pause of the towers is in doubt

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

Both towers paused for 1.2 s. Hosts that were killed in its last 0.1 s had a segment `in_doubt`.

## Cause

A host called its feed failed after 1 s, which is less than the 1.2 s that are promised to cost nothing.

## Fix

It waits 1.3 s. That leaves 0.7 s before a slot can be lost, of which a hanging disk takes 0.5 s. With 1.5 s nothing would be left.

## Cost

The mark has 0.3 s less to reach a collector.

## Test

`tests/cases`, case C37. The properties in `excuse_test.cpp` still hold.
