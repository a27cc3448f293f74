# V162: With a full crowd and a margin of 50 ms, a receiver that is stopped over and over makes others miss

Status: fixed
Found by: an independent tester, a model.

## How it showed

One of 40 receivers got SIGSTOP for 20 ms at a time. The others in its lane missed 45,500 and 19,192 outcomes. 0.6.0 misses none, so the lanes of T107 caused it.
They stay, since one plain pause of a host cost outcomes without them.

## Cause

Each cohort books the lane anew, so a holder never loses it, however slowly it plays.

## Fix

A receiver has its lane for its wave and a sixteenth of a block. Then it moves to the lane's shoulder, where it takes turns only with others that overstayed.
The case had missed 12,427 to 29,750 outcomes in three runs, and now missed none in three.

We did not build two other designs. If waiters played anyway after a while, all would do so at once under overload.
A holder that compared its CPU time with the clock would also leave when other hosts rightly share its core.

## Cost

Under overload, two receivers of a lane can be awake, where one was.

## Test

`LaneTest.OneThatCrawlsLosesItSoonAfterItsWave`, and the case V162.
