# T211: SIGTERM to a paused host puts its whole pause in doubt

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host had stood still for 10 s when its supervisor got SIGTERM. 15 segments were `in_doubt`, and the run was `incomplete`.

## Cause

The woken host sealed nothing that had come due. Its links had timed out, so it ended before it had dialled again.

## Fix

That of [KA1](KA1-goodbye-leaves-reports-behind.md), at the same cost.

## Test

`tests/cases`, case T211.
