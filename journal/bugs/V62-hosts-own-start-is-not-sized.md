# V62: With short segments, `run` accepts hosts that cannot resume in time

Status: fixed
Found by: an independent tester, a model.

## How it showed

One host took 3 to 6 segments of 40 ms to resume, and the run was `broken`. On two cores, four hosts that restarted together took 4 or 5 segments of 100 ms, and eight took 7 or 8.

## Cause

Sizing counts the start of a host's receivers, but not its own start, links and clock, which take 110 to 170 ms.

## Fix

Both kinds of run count 160 ms of a core for each host that the scenario restarts, with the usual fifth of the cores as slack. They refuse restarts that lie too close for that.
A trace of one start found no wait to remove: 28 ms went to loading the program, and 60 ms to the handshakes of a dozen links.

With no slack, 3 of 14 runs at the shortest accepted segments took three segments, on a busy machine. They had one to eight hosts on one to three vCPUs.

We first meant to count the receivers of all hosts on a machine, but a trial refuted that: eight hosts took 4 segments of 200 ms with 8 receivers each, as with 100.

A scenario that restarts no host is accepted as before, since it works. If a host is then killed from outside, `broken` is the true verdict, and names the slow host.

## Cost

A scenario that restarts a host needs segments of over 80 ms, or `--force`.

## Test

`Dealer.RefusesRestartsThatHostsCouldNotMakeInTimeAsALocalRunDoes`, and the case V62.
