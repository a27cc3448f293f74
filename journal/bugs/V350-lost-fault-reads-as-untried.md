# V350: After a restore, a new copy says that a fault which struck was not tried

Status: fixed
Found by: a model's test of 1033be44, after a tester's lead.

## How it showed

A run had one fault. All collectors were restored from an earlier backup, and the run was fetched into a new directory. It read `kept, but 1 fault was not tried`.
So did a fault that struck after a backup of every node.

## Cause

Without the operator's log, the verdict took the supervisors' records for complete. But supervisors keep none on disk, so nobody gives them again.

## Fix

The lack of a record counts only if no tower says that the collectors lost reports, and the reports reach the run's end. Otherwise such a fault is "not seen through",
and a note points to the directory of `run`. Faults that have their records count as before.

Supervisors could give their records again, but only from memory, and a restore of the site restarts them. That was not built.

## Cost

A new copy of a run that is still on air calls its coming faults "not seen through". It cannot be told from a restored one.

## Test

Cases V350 and V350b.
