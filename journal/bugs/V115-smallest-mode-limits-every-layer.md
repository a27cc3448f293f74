# V115: A mode that no layer needs limits the size of every layer

Status: fixed
Found by: a model's reading of the planner.

## How it showed

4,000 kbit/s fitted in MCS 20, and were refused once MCS 4 was offered too. It was left over from [T921](T921-ladder-at-the-limit.md).

## Cause

The limit of 10,000 packets was checked in the smallest mode.

## Fix

It is checked in the largest, and a layer is offered only the modes in which it is within it. `ladder` still ends with status 2 where that limit ends it.
The rivals of `--compare` are not held to it.

## Cost

A mode that one peak closes is closed to that layer for the whole run.

## Test

Cases V115 and T921.
