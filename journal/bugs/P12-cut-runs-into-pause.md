# P12: A short cut that runs into a long pause counts as present

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

A host was cut off for 1.3 s and then stood still for 4 s. 360 outcomes were misses.

## Cause

One kind of excuse had to cover the whole absence by itself.

## Fix

A host adds up its time away, of all kinds. It claims the weakest kind that it needs, so the sum takes that
kind's proof.

## Cost

None measured.

## Test

`tests/cases`, case P12. `ContactLogTest.AShortCutThatRunsIntoAPauseIsOneStretchAway`, which replaces two tests
that demanded the old rule.
