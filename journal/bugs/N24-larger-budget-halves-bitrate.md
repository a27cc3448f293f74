# N24: On a trace, a larger budget delivers half of the bitrate

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

128 slots delivered 600 kbit/s and 152 delivered 300. It showed in 12 of 27 random scenarios.

## Cause

The tables know the mean offset in a trace, and the proof takes the worst. When a few attempts did not close that gap,
the search fell back on a plan for the promises alone.

## Fix

Before that, it gives the promises ever more room, up to eight times, and keeps the first plan that is certified.

## Cost

Up to eight more certificates, only where the search had failed.

## Test

`tests/cases`, case N24.
