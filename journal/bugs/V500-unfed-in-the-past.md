# V500: A host that is fed nothing in the past overwrites acknowledged decodes

Status: fixed
Found by: a model's test of 83c1dbbb. It is what the fixes of V413 and V481 leave.

## How it showed

A tower froze with its clock for 10 s, and thawed as a host was replaced on an empty disk. All others who knew the time paused for 8.5 s, and the stale tower ran out of plans.
Of 200 exported decodes, 40 later read layer 0, `feed`, in 3 runs of 3. Such a pause takes segments off air, so those runs were `broken` anyway. Promise: B10.

## Cause

The new process seals those segments before its correction, so they lack `stands_for_a_gap`. They have no decode, so V481's rule left them, and the lower layer won.

## Fix

[The precedence](../decisions/precedence.md). A phone that lacked slots had no fair try, and says nothing against a confirmed decode.

## Cost

Runs of 0.7.0 keep their rule, and so this bug: `tests/compat/0.7.0/unfed-in-the-past` is one.

## Test

Case V500, `MergeTest.AProcessThatWasFedNothingUndoesNoDecodeExceptInAnEarlierReleasesRun`, and the properties in `precedence_test.cpp`.

## Left over

An acknowledged outcome that was absent, or short of slots itself, still gives way to such a miss. That can only lower a share.
