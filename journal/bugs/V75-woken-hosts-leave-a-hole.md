# V75: Hosts whose faults the next run lifts can leave a few segments of the earlier run unreported

Status: fixed
Found by: an independent tester, a model.

## How it showed

Faults killed all nodes, and their `run` was killed. A new run lifted them. One or two segments within the hosts' gap had no rows, 2 times of 3.

After the fix of [V22](V22-restored-towers-prove-silence.md), the hole reached to the gap's end: segments 2 to 9 had no rows.

## Cause

The verdict takes a segment to have come only if some node has a report of it or of a later one. The next run replaced this one before any node had made another.

## Fix

A tower's start on air shows that all earlier segments came. One after the run's end does not, since it may have been restored.

## Cost

None.

## Test

`Rulings.ATowersStartOnAirShowsThatTheEarlierSegmentsCame`. The case V75 hangs on a race of about 1 s, and takes rows that end early for a pass.
Made to demand the whole outage, that case failed before the fix, and passed twice of twice after it.
