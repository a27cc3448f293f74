# R13: Salvage drops reports that are whole

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
With the collectors down, one bit of a spool's format number was flipped. The log said "0 reports were saved", and 7 synced
batches stayed unreported. Of 4,266 single flips in a spool of 21 reports, 1,161 lost them all.

## Cause
Salvage opened the file with the checks that had just refused it, and then asked its lists which rows to read.

## Fix
Salvage no longer uses SQLite. It searches the bytes of the file and of its log for records, and lets each report's checksum
say which are real. [Saving what a damaged store still has](../decisions/salvage.md) has the options.

The same kind of loss hid in the log: SQLite takes a damaged frame for the log's end, and says nothing. After a kill, most of a spool
is in its log. An archive now checks the log before SQLite sees it.

## Cost
Salvage takes 9 s for a million reports. Damage within a log's last transaction cannot be told from a torn write, so that
one commit is still dropped in silence. Peers or the spool send it again, if they have it.

## Test
`tests/cases`, case R13. `DamagedStore.*` flips bits all over a store, and demands that each is harmless, or noticed at the cost
of one report at most. It also wipes whole pages, and breaks the log.

## What is left

[KA38](KA38-damage-in-the-last-commit.md).
