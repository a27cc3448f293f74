# K4: A receiver paused between its turn and its deadline counts as `missed`

Status: fixed
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

By reading, and then in a test of the pool.

## Cause

Only the turn was searched for a pause.

## Fix

A miss after such a pause is `in_doubt`. The phone was behind already, so nobody can tell whether it would
have finished. To call it `paused` would make absence depend on the decode.

## Cost

None.

## Test

`ReceiverPoolTest.SoDoesOneThatIsStoppedBetweenItsTurnAndItsDeadline`.
