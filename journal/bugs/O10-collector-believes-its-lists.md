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
reports. Anything else is damage, and is salvaged: see [Saving what a damaged store still has](../decisions/salvage.md). That covers collectors,
spools and the operator's copy. A collector that is salvaging takes no new link from a taker, so it no longer offers an empty list
as if it had caught up.

Checking in the background would have kept restarts short, but the node would claim for that long what it had not read.
The manual now says how to back up and restore.

## Cost
A start takes 0.5 s for each million reports (112 MB, in the page cache), so about 3 s for each match of 1,000 hosts that a collector
keeps. The other two acknowledge meanwhile.

## Test
`tests/cases`, case O10. `DamagedStore.AFileAndALogOfDifferentMomentsAreNoticed`, `Collectors.OneClaimsNoReportThatItHasNotRead`, and
`test_nodes_are_backed_up_and_restored_as_the_manual_says`.

## Damage while a node runs

That was found only by a read or the next start, so all copies could rot unseen. A collector now reads 1,024 of its reports every 5 s, round and round, and has the kernel drop
its file from the cache before each round. A match of 1,000 hosts takes about 7 hours. A member reads four records of its ledger after each comparison with etcd, through the kernel's cache.
The tests are `Collectors.DamageThatNobodyAsksForIsFoundWhileTheArchiveIsOpen` and `LedgerTest.DamageThatNobodyAsksForIsFoundWhileItIsOpen`.

Flipped bits in a ledger's format number do not keep a member down: `Ledger` takes a newer number over the same tables for damage.
