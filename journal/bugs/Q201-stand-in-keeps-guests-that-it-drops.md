# Q201: A stand-in with brief pauses keeps its guests, and reports none

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

A host was killed, and one of its two stand-ins then stopped for 0.1 s of each second. Half of the dead host's phones were `down` for 13 segments, although the other had room for all.

## Cause

A batch drops the guests of a turn that a pause has touched, but the beats went on claiming them.

## Fix

The [claim to guests lapses](../decisions/claims-lapse.md) too, whether the host stood still, a guest receiver died, or time ran out. The last of those was known as KB24.

## Test

Case Q201, and the mishaps `StandInsStutter` and `StandInsOverrateThemselves`.
