# V189: A fetch of a run that was stopped in its last segment waits 30 s

Status: fixed
Found by: an independent tester, a model.

## How it showed

Every fetch waited in vain, and did not say that the run had left the air.

## Cause

A tower marked the end only if a segment had yet to begin.

## Fix

It marks any end before the last deadline. That costs nothing.

## Test

`tests/cases`, case V189.
