# J203: A second kill wipes out a slow resumption

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host's receivers were not ready after 2.8 segments. It was killed again before its first batch, and the run was `kept`, with `slowest_resume` 1.

## Cause

Only batches carried the count. By reading, a receiver's count was also lost if a kill or a pause restarted it between two seals, and a host's if the
run ended before it had the time.

## Fix

A count of over 2 goes into a mark at once. A receiver's count is kept at every look, and a host that learns the time too late counts up to the run's end.

To owe a segment instead would have given `incomplete` where the host knew better. A pause still starts the count again: it is a new fault, with two
segments of its own. Our first two cases slowed nothing that counts. One slept before the program began, and one preloaded a library into a static receiver.

## Cost

A field in marks, and at most one more mark for each start.

## Test

`tests/cases`, case J203. `HostRunTest.AHostsOwnResumptionCountsFromItsStart`. The two parts that were found by reading have no test of their own.
