# C14: A restarted host answers for a segment that it refuses to fetch

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

Hosts restarted as both towers paused for 1.2 s, and had one segment of `feed`.

## Cause

The host answered from 1 s after it heard anybody, while its feed asked only for segments that began after it
learnt the time.

## Fix

It fetches every block on air, and answers for no block that ends within 1.5 s of its start. The new count of
a host's resumption then broke the control, where the towers pause for 0.8 s. So once other nodes answer, 0.25
s without a parent starts that count again.

## Cost

With short segments a kill excuses up to 0.5 s more.

## Test

`tests/cases`, case C14. `ContactLogTest.AHandshakeIsNoWaitForAParentButItsSilenceBesideOthersIs`.
