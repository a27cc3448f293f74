# C34: If the operator's link slows down, every phone gets layer 0

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

Packets to the operator took 0.7 s longer from 1 s on. All 2,400 outcomes were `in_doubt`.

## Cause

The operator's reading is loose by the question's delay, and a tower passed on nothing else.

## Fix

A tower gives its own upper bound for that instant if that is tighter. The operator's answer has agreed with it, or has replaced it.

## Cost

None.

## Test

`tests/cases`, case C34. `ClockEstimate.ASlowWayToTheOperatorDoesNotLoosenItsReading`.
