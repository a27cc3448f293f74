# N502: Two brief pauses on two hosts make a run `broken`

Status: fixed
Found by: an independent tester, a model, in trying to break 14e03db8.

Of three nearly empty hosts, the first stood still for 150 ms, and the second 2 s later. 48 phones of the first were `missed` in the segment of the second pause, in three runs of three.
673c98f4 missed none. Killing a receiver of the first, and then the second's guest receiver, did the same.

## Cause

After [its claim had lapsed](../decisions/claims-lapse.md), the first host skipped the phones that stand-ins held, although it was well again. A stand-in that pauses drops its guests' outcomes,
so the home's stood, and a phone that a present home never began is `missed`.

## Fix

A home skips phones only after it was late with one, since only a late try cannot be mended. After an absence its claim still lapses, but it plays on beside its stand-ins.
So that a dead receiver cannot hide an overload, the other receivers' phones are judged in that turn too. The cost is that those phones are played twice for the probation.

## What is left

If a home was late or slow, and its stand-in pauses before the trials are over, those phones are still `missed` in that segment.

## Test

`GuestDeskTest.AHostThatWasAwayPlaysBesideItsStandInsUnlessItIsLate` and `StandInPoolTest.WhileAReceiverIsAwayOnlyTheOthersPhonesCanBeLate`.
