# V160: One failed start turns the time down after it into a slow resumption

Status: fixed
Found by: an independent tester, a model.

## How it showed

A killed host failed one start, and nothing ran there for 5 s. The run was `broken`: it took 6 segments to resume. The fix of V3 had caused it.

## Cause

The next process counted all the time since the word that the failed one had left.

## Fix

A wait of over 2 s with no process counts only if the next try fails too.

## Cost

Under a service manager that waits longer, the wait after the last failed start is `down`, as its wait after a kill is.
A second process that is refused just before the host is killed can still add 2 s.

## Test

`tests/cases`, case V160. `FailedStartsTest.CountALongWaitOnlyIfTheNextTryFailsToo`.
