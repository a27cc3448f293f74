# V135: A run that 0.6.0 stored gets other reasons

Status: fixed
Found by: that test.

## How it showed

The stored run `0.6.0/power-cut` lacks segment 5 and has rows after it. It read as cut short, and its unexplained cost changed.

## Cause

The rule of T982 was applied to runs of every release.

## Fix

Runs of earlier releases keep their own.

## Cost

Such a run still blames the hosts if it was interrupted.

## Test

`tests/compat`, the run `0.6.0/power-cut`.
