# Z401: A leap of the boot clock turns a crash's gap into a pause

Status: fixed
Found by: a model's test of the fix of [V414](V414-kill-before-the-correction.md), as a lead.

## How it showed

A host's boot clock leapt 3 s ahead at 2.5 s, with no pause, and the host crashed 0.3 s later. Segments 1 to 3 were `paused`, and the run `kept`. Without the leap, 1 and 2 are `failed`, and it is `broken`.

## Cause

The leap looks like a pause, so the host at once sealed three segments as `paused`, before their time. Its successor began where it had ended, and the crash had no gap.

## Fix

Since V414 a successor notices that the crashed process's clock was ahead of the time that it is told. It now marks the segments which that process sealed, but which were not due when the successor started.
A batch among them that claims a pause becomes `failed`. Any other stands, so no acknowledged decode is taken back.

To seal a pause only once a peer has confirmed the clock was not built. A host that wakes into a cut could then seal nothing, and every true pause would pay for a faulty clock.

## Cost

The gap is longer than the crash alone would have made it, by what was sealed ahead: 3 segments for 2 in the case. If the successor's time is the wrong one, a true pause just before a crash becomes `failed` too.

## Test

Case Z401, and `HostClocksTest.APauseThatWasSealedAheadOfACrashIsItsGapAndADecodeStands`.

## What remains

With no crash, such a leap still reads as a pause. In one try 5 segments were `paused`, and 4 more were lost while the peers insisted on their time, so the run was `broken`.
