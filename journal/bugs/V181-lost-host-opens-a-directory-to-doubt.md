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

## What the first fix left

The guard held if all hosts that owed were written off, or if all were settled, and not for some of each. With one of each, 40 rows `down` changed.
It now asks that of each host by itself. Case V181b shows it.
