# T206: A goodbye is ignored if the host once started twice within a segment

Status: fixed
Found by: an independent tester of hosts and the feed, who is a model.

## How it showed

A host was killed twice within 0.8 s, and got SIGTERM 10 s later. Three segments of 2 s were `in_doubt`.

## Cause

Processes were ordered by their first segments. A predecessor with the same one passed for a later process that might still run.

## Fix

A process whose end or successor is on record is no longer a candidate. That also covers an old machine that came back and was ended.

## Cost

None. Runs of 0.6.0 keep the old rule.

## Test

`SilentHost.IsGoneFromItsGoodbyeOnceEveryOtherProcessHasEnded`, and `FaultSweep.NorDoesAGoodbyeBesideRestartsOrALostCollector`.
