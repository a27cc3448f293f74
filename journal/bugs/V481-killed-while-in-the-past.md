# V481: A host that is killed while it plays in the past overwrites acknowledged outcomes

Status: open
Found by: a model's test of 0d963bf2. 1033be44 has it too. It is what the fix of V413 leaves.

## How it showed

A tower froze with its clock, and thawed as a host was replaced on an empty disk. All others who knew the time paused for 5 s, and the new process was killed before they returned.
Of 120 exported decodes, 60 later read layer 0, `in_doubt`. Without the kill, no row changed in 5 runs. Promise: B10.

## Cause

The stale tower airs those segments again. The new process decodes and seals them before any correction, so they lack `stands_for_a_gap`.
By reading, nobody confirms its clock, so its decodes become layer 0, and the lower layer wins.

## Fix

None was tried. A batch whose decodes are unconfirmed could give way to a confirmed one of the same host.
That changes the rule for two batches of one segment, and stored runs must keep their verdicts, so it needs tests of its own.

## Cost

None.

## Test

Case V481, which is expected to fail.
