# V71: A machine that wakes after the run strikes a stale order

Status: fixed
Found by: an independent tester, a model.

## How it showed

A member's machine stood still from just before its fault until the run was over. It then killed its node, and `stop` turned `kept` into `incomplete`.

## Cause

The supervisor knew how late the order was, but counted the time to the run's end from its arrival.

## Fix

It takes the order's time on the way off that, and ignores one that comes after the last deadline.

## Cost

None.

## Test

`tests/cases`, case V71.
