# B64: Restarting a host that stood still leaves the run `incomplete` for ever

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A host was stopped for 4 s under a deadline of 4 s, then woken and ended at once, as a service manager does
it. Three segments stayed unreported.

## Cause

In its first tick it owed every segment whose turn had ended in the pause, before its receivers could finish
any.

## Fix

A host that wakes owes nothing new for 250 ms, which is the time that it has after any turn. That puts off
only segments whose turns ended before it woke. Sealing on an orderly stop would not have helped against a
kill.

## Cost

A kill in those 250 ms excuses what a kill just before the waking would have.

## Test

`tests/cases`, case B64. `Excuses.AHostThatIsKilledAsItWakesLeavesNothingUnreported`.
