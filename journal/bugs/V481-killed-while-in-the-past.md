# V481: A host that is killed while it plays in the past overwrites acknowledged outcomes

Status: fixed
Found by: a model's test of 0d963bf2. 1033be44 has it too. It is what the fix of V413 leaves.

## How it showed

A tower froze with its clock, and thawed as a host was replaced on an empty disk. All others who knew the time paused for 5 s, and the new process was killed before they returned.
Of 120 exported decodes, 60 later read layer 0, `in_doubt`. Without the kill, no row changed in 5 runs. Promise: B10.

## Cause

The stale tower airs those segments again. The new process decodes and seals them before any correction, so they lack `stands_for_a_gap`.
By reading, nobody confirms its clock, so its decodes become layer 0, and the lower layer wins.

## Fix

If the host has a confirmed batch of that segment, a phone's unconfirmed decode of as many layers or more takes that outcome.
Had the decode been on time, the lower layer would have won. If it was not, the confirmed one still shows what the phone had by the deadline.

Letting the whole batch give way was not built. It would hide the misses of a process that really played the segment.

## Cost

Runs of 0.6.0 and earlier keep their rule. One of format 6 that met this bug gets its decodes back.

## Test

Case V481, and `HostClocksTest.AnUnconfirmedDecodeSaysNothingAgainstItsHostsConfirmedBatch`.

## Left over

Since format 7, [the precedence](../decisions/precedence.md) takes the place of this rule, and ends [V500](V500-unfed-in-the-past.md) too.
