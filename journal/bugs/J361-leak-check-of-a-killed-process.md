# J361: A process that is killed while it exits fails the sanitizers' stage

Status: fixed
Found by: a run of all checks on bcdc1d6.

## How it showed

All 1,464 tests passed under AddressSanitizer. The stage failed on one log, whose only line was "Unable to get registers from thread 10325".

## Cause

Any log counted as a report. LeakSanitizer inspects an exiting process from a second one, which writes that line if the first is killed meanwhile. Our tests kill processes at any moment.

Repeating five suites for 150 s did not show it again, and we never learnt which test it was. An empty program did show it. Killed within 2 ms of its end, it left that line 13 times in
3,000, and an empty log 6 times. Left alone 500 times, it left none.

## Fix

The stage fails on any line of any log but that one.

## Cost

None.

## Test

None in the project: the fault was in `.ci/sanitize` itself.
