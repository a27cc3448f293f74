# R15: While a host's disk hangs, one older report blocks all newer ones

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
The collectors were away for 2.4 s, and meanwhile a host's disk began to hang. They were then up for 9.6 s before its
power failed. All 8 batches of that time were lost, although they were meant to go from memory. With a cut feed as well,
the run was falsely `kept`.

## Cause
A giver marked its link as delivering when it *asked* its archive for reports. A report that was only on disk was read
behind the hanging sync, so the mark never cleared.

## Fix
A read and a delivery are now two things. Only a delivery that was sent holds the link. Each delivery takes what is owed
in memory first, then what a read has brought, and only then starts a read.

Reading showed a second way into the same fault. Memory was searched only among the 256 earliest keys that were owed, so
a longer backlog on disk hid everything newer. `Archive::recall` now walks what is in memory instead.

## Cost
None. The older reports wait for the disk, on which they are synced.

## Test
`tests/cases`, case R15. `Collectors.ReportsInMemoryPassOlderOnesBehindADiskThatHangs` has a backlog of 300.
