# S102: Forgeries seldom came first, so a planted bug hung on chance

Status: fixed
Found by: counting the judge's objections to each planted bug.

## How it showed

A trial of `unchecked-datagram` was caught by two differing bundles on one host, after 5,197 forgeries. We never saw it go uncaught, but a count of two can easily be none.

## Cause

The test was wrong. A forgery does harm only if it arrives before its original. In `forged_datagrams` that needs a reordered packet, and the harm then has to reach a counter.

## Fix

The bug is planted in a new schedule, `forgeries_come_first`. The network delays every packet by 20 ms, and the forger's are spared. In six trials the hosts counted
215 to 227 differing bundles. The patch is as it was, and the true product must pass both schedules.

## Test

`tests/promises/test_planted.py`.
