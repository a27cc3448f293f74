# J202: A freeze with the clock excuses misses from before it

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A receiver's crash cost a segment. The hosts froze with their clocks for 0.4 s after its deadline, and the run was `kept`.

## Cause

Nobody knows when such a freeze began, so every phone was `paused` from 1 s before the last answer that agreed. The same stretch counted as time
away, so by reading, a leap of 0.3 s could also pass for the 1.5 s that excuse missing slots.

## Fix

A clock that stood still makes no phone miss by that clock. So in a segment whose turn was over before the leap showed, `missed` and `failed` become
`in_doubt`, and only the others are `paused`. Its missing slots are in doubt too, unless it was sealed already. A leap that the lead absorbs counts
with its own length.

We first meant to give every leap its own length. But the log has by then forgotten when the feed worked before a long one, and would take that time for dry.

## Cost

A miss within about 2 s of a freeze is in doubt.

## Test

`tests/cases`, case J202. `HostClocksTest.AFreezeAtAnUnknownTimeExcusesNoMiss`. The part about missing slots has no test of its own.
