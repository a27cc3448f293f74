# Z1704: A contest that was won hides the next rivals for 1.5 s

Status: fixed
Found by: a model's tracing of case V101, which failed in 2 of 23 runs on a busy machine after the fix of Z1600. No release had it.

## How it showed

Busy processes took a host's core at air time. It usually handed its phones over after 0.7 to 0.8 s. In 2 of 11 traced runs it took 1.9 and 2.0 s, and the first segment, due at 2 s, could miss.

## Cause

In both, a slight disturbance had called a contest just before air time, and the host had won 0.84 and 0.96 of its core. That figure stood for the next six looks, although each showed that its receivers got only 0.15.
A contest overrules the looks, since a rival that gives way looks the same.

## Fix

A contest is held again at once if rivals take a fifth more of the cores than they did at the last. The receivers' load can thus bring a contest forward, and still cannot change its result.

To lower the figure by what rivals have gained would be a beat quicker. But a rival that gives way takes whatever the receivers leave, so the reading would follow their load.

## Test

`Gauge.AContestIsHeldAgainAtOnceWhenRivalsTakeFarMore`, and case V101, unchanged.
