# KA38: Damage in a log's last commit drops it in silence

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

- The fix of [R13](R13-salvage-drops-whole-reports.md) left this.
- Steps: with the collectors down, kill a host after the run, and flip the last bit of its spool's log.
- Figures: one segment's outcomes stay unreported, and the host names no damage.

## Cause

It passed for a torn write, which was never acknowledged.

## Fix

SQLite already notes each commit in a second place: the log's index, after the sync and before the commit returns. The owner of a file now reads that
before SQLite does, and a log that is shorter is damaged. The index is not synced, and a backup may lack it. So a commit's frame at the break or behind it
counts as damage too. Either way the file is salvaged, and the log says so. That covers spools, collectors, ledgers and the operator's copy.

An empty commit after each real one would do the same, but costs a page and a sync each time. It was not built.

## Cost

A power loss that tears the last commit now costs a salvage. If both the index and the commit's last frame are lost, nothing shows that there was one.

## Test

`tests/cases`, case KA38. `DamagedStore.ItsOwnerNoticesAnyDamageToTheLastCommit`.
