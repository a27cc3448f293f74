# V64: A host that said goodbye is `in_doubt` whenever all collectors are down

Status: open
Found by: an independent tester, a model.

## How it showed

A host got SIGTERM at 2 s. All collectors were down from 7 to 10 s. Segments 1 to 4 and 6 to 11 were in doubt, and the run was `incomplete`.

## Cause

There are two. Segments 6 to 11 have no roll. Segments 1 to 4 show the host's own last links, which its goodbye explains only if it is off the roll of
one later segment. That was 7.

## What is fixed

The second. Any later roll will do, if every node that can have fed the host until then says that it did not.

## Why the rest is open

Take a successor on an empty disk that starts in the outage, finds no feed, and is lost before the collectors return. Every report is the same as without it.
Its own account would be `in_doubt`, since no collector witnessed a cut, so `gone` would excuse more than the host itself could.
[Lost hosts](../lost-hosts.md#each-condition-is-needed) has the like for a host that vanished.

## Test

`SilentHost.IsGoneFromItsGoodbyeIfNobodyFedItUntilTheCollectorsWereBack` for the fix, and `tests/cases`, case V64, for the rest.

TO RUN: both, `Losses.*` and `FaultSweep.*`, and cases M401 and S228. In case V64, segments 1 to 4 should now be `gone`.
