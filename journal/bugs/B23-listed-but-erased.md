# B23: After the members are restored, a run is listed whose reports are erased

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

The three members were restored from a backup, and the collectors kept their disks. The list offered a run that had
expired since, and a fetch found all 80 outcomes unreported.

## Cause

The list asked only the store. [Its list of whole runs](../decisions/whole-runs.md) only grows, unless all three members go back.

## Fix

The operator also asks the collectors which runs have expired. Such a run is hidden if the store calls it collected.
Otherwise it stays listed, or nobody could fetch its plans and let the store drop it. A fetch into a new directory then
says that its reports are erased.

## Cost

Listing, and fetching into a new directory, wait for two collectors: up to 3 s if they are down.

## Test

`tests/cases`, case B23.
