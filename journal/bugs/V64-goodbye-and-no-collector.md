# V64: A host that has said goodbye is `in_doubt` around an outage of all collectors

Status: open
Found by: an independent tester, a model.

## How it showed

A host got SIGTERM at 2 s, and all collectors were down from 7 to 10 s. Its segments 1 to 4 and 6 to 11 were in doubt, 3 times of 3.

## Cause

By reading, `gone` demands a roll even after a goodbye. Why the first four were doubted is not traced.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V64, which is expected to fail.
