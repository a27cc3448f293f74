# V181: After the collectors are restored, a fetch still spoils a directory if a host is `gone`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

As V21, but another host had vanished. Proven `down` rows became `in_doubt` in the run's own directory.

## Cause

A fetch left out the marks of the collectors' loss only if no host owed a report. A host that vanished always owes.

## Fix

It also leaves them out if only hosts owe whose loss is settled. That is the rule by which `run` stops waiting, so such a directory has all that the collectors had of the run's air time.

## Cost

One more look at the hosts' records in a fetch.

## Test

Case V181.

## Still open, with no case

By reading, the guard is off if some written-off hosts are settled and others are not.
