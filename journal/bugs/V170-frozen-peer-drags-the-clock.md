# V170: A tower that freezes with its clock makes sound hosts' phones `paused`

Status: fixed
Found by: an independent tester, a model.

## How it showed

Tower 1 froze with its clock for 0.6 s, five times. On hosts that nothing struck, 840 of 1,920 outcomes were `paused`, in three runs of three.

## Cause

A question that waits out the freeze gets wide bounds, whose upper end lags only by the time from the freeze to the question. Within 50 ms, that passed for a slip,
and replaced the host's bounds. The tower's next answer narrowed them to its own time. When the sound peers put that right, the host took the leap for a freeze of its own.

## Fix

An answer that lags and came late is no slip, so two peers must insist on it. A new peer's first answer cannot be told from a distant one's,
so a slip also moves the lower bound by 50 ms at most. That limit alone would let a frozen operator, who wins every slip, drag the clock by 100 ms.

## Cost

None. A new peer that is frozen at its first question can still hold the clock back by a slip, until its vote expires.

## Test

`Vote.AQuestionThatWaitsOutAPeersFreezeDoesNotPutTheClockBack`, and the case V170.
