# O10: A collector on a live backup says that it has caught up, and lacks a quarter of a run

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
A collector's `reports.db` was copied before a checkpoint and its log after it. Started on that copy, it logged "caught up". Once
the other two disks were replaced, about 6,400 of 28,000 acknowledged outcomes were gone.

## Cause
An archive took its inventory from the lists of segments, and read no row. So nobody sent it what it only claimed to hold.

## Fix
An archive that opens checks the log, the file's structure, every report's checksum, and that rows and lists name the same
reports. Anything else is damage, and is salvaged: see [Saving what a damaged store still has](../salvage.md). That covers collectors,
spools and the operator's copy. A collector that is salvaging takes no new link from a taker, so it no longer offers an empty list
as if it had caught up.

Checking in the background would have kept restarts short, but the node would claim for that long what it had not read.
The manual now says how to back up and restore.

## Cost
A start takes 0.5 s for each million reports (112 MB, in the page cache), so about 3 s for each match of 1,000 hosts that a collector
keeps. The other two acknowledge meanwhile. Damage that arises while a node runs is still found only by a read or the next start.

## Test
`tests/cases`, case O10. `DamagedStore.AFileAndALogOfDifferentMomentsAreNoticed`, `Collectors.OneClaimsNoReportThatItHasNotRead`, and
`test_nodes_are_backed_up_and_restored_as_the_manual_says`.

## Still open, with no case

- As of c1d3c1c7, by reading, and not reproduced: Damage that arises while a node runs is found only by a read or a restart, so two copies can rot
  unseen. A few flipped bits pass for a newer format, and keep a member down.
- Fix (not tried): Check slowly in the background. Give the format's number a checksum.
