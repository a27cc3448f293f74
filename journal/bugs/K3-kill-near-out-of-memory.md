# K3: A kill near any out-of-memory kill on the machine counts as `failed`

Status: fixed
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

By reading. A count of such kills that a test supplies shows it.

## Cause

The kernel counts those kills only for the whole machine, and the rule guessed that any SIGKILL within 3 s was
one.

## Fix

Such a receiver's misses are `in_doubt`. So is a host's gap, if the count in its `progress` is lower than at
the next start of the same boot.

## Cost

A true lack of memory is `incomplete` where it was `broken`. Neither is `kept`.

## Test

`ReceiverPoolTest.OneThatIsKilledWhileMemoryRunsOutMissesInDoubt`, `ProgressRecord.TellsHowItsProcessEnded`.
