# V500: A host that is fed nothing in the past overwrites acknowledged decodes

Status: open
Found by: a model's test of 83c1dbbb. It is what the fixes of V413 and V481 leave.

## How it shows

A tower froze with its clock for 10 s, and thawed as a host was replaced on an empty disk. All others who knew the time paused for 8.5 s, and the stale tower ran out of plans.
Of 200 exported decodes, 40 later read layer 0, `feed`, in 3 runs of 3. Such a pause takes segments off air, so those runs were `broken` anyway. Promise: B10.

## Cause

By reading, the new process seals those segments before its correction, so they lack `stands_for_a_gap`. They have no decode, so V481's rule leaves them, and the lower layer wins.

## Why it is open

No fix was built, for lack of time. A corrected process could record its true start, and the reader take its earlier batches for gaps. That would not cover one that is killed first.

## Test

Case V500, which is expected to fail.
