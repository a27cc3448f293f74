# V64: A host that has said goodbye is `in_doubt` around an outage of all collectors

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host got SIGTERM at 2 s, and all collectors were down from 7 to 10 s. Its segments 1 to 4 and 6 to 11 were in doubt, 3 times of 3.

## Cause

Segments 1 to 4 show the host's own last links, which its goodbye explains only if it is off the roll of one later segment. That was 7, which had no roll.

## Fix

Any later roll will do, if every node that can have fed the host until then says that it did not. Segments 1 to 5 are now `gone`.

## Why the rest is no bug

Segments 6 to 11 left while no collector was there. Take a successor on an empty disk that starts in the outage, finds no feed, and is lost before the collectors return.
Every report is the same as without it. Its phones were present and unfed, so only `in_doubt` is wrong for neither history. A host that returns with its disk gets the same.

## Test

`SilentHost.IsGoneFromItsGoodbyeIfNobodyFedItUntilTheCollectorsWereBack`. `tests/cases`, case V64, which at first demanded `gone` for the outage too.
