# V62: With short segments, `run` accepts hosts that cannot resume in time

Status: open
Found by: an independent tester, a model.

## How it showed

One host took 3 to 6 segments of 40 ms to resume, and the run was `broken`. On two cores, four hosts that restarted together took 4 or 5 segments of 100 ms, and eight took 7 or 8.

## Cause

Sizing counts the start of a host's receivers, but not its own start, links and clock, which take 110 to 170 ms.

## Fix

None yet. We meant to count the receivers of all hosts on a machine, but a trial refuted that: eight hosts took 4 segments of 200 ms with 8 receivers each, as with 100.
To refuse all such layouts would refuse runs that work while nothing restarts.

## Cost

None.

## Test

Case V62, which is expected to fail.
