# Q204: A lightly loaded host beside busy programs misses all its phones while the others idle

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Three hosts with a core each played 3,000 phones, and eight busy loops ran on the first one's core. Its phones were `missed` for 12 segments in a row, and the run was `broken`.

## Cause

The probe overrated a small share of a core, and knew nothing of what 40 receivers cost. The host went on claiming its seats, since no fact could take a claim back.

## Fix

[A claim lapses on what was played](../decisions/claims-lapse.md), which also gives the cost. The same fault now leaves phones out for one segment.

## Test

Case Q204, and the mishaps `ATenthSlowUnseen` and `ATenthSlowUnseenForGood` in virtual time.
