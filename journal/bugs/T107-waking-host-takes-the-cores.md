# T107: A host that wakes from a pause makes other hosts miss

Status: fixed
Found by: an independent tester, a model.

## How it showed

Kestrel Arena ran locally with the largest accepted crowd and 40 receivers to a host. As host 1 woke from a pause of 1.7 s, up to 2,401 phones of host 2 `missed`.

## Cause

All overdue waves played at once. A trace of the scheduler showed dozens of receivers awake, and waits of up to 166 ms, mostly for other receivers.

## Fix

The waves of a host share [lanes](../decisions/lanes.md), in each of which one receiver plays at a time. So a host keeps to its share of the cores.

## Cost

A system call for each cohort, where there are waves.

## Test

`ReceiverPoolTest.OverdueWavesPlayNothingWhileTheirLaneIsTaken`, and the tests of `LaneTest`.
