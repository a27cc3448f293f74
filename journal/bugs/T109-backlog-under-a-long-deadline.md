# T109: With a long deadline, phones miss after their host's cut has been excused

Status: fixed
Found by: an independent tester, a model.

## How it showed

With `deadline_ms = 3000`, `--fit` and a core for each host, three cuts of 7 s left about 1,000 present phones `missed`.

## Cause

The backlog opens several blocks at once, with all their waves overdue. In a trace of the scheduler, other receivers had the core for 94% of the long waits.

## Fix

The waves of a host share [lanes](../decisions/lanes.md), in each of which one receiver plays at a time. The earliest segment goes first.

## Cost

A system call for each cohort, where there are waves.

## Test

`ReceiverPoolTest.OverdueWavesPlayNothingWhileTheirLaneIsTaken` and `LaneTest.TheEarlierSegmentGoesFirst`.
