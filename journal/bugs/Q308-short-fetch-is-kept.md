# Q308: A fetch that is cut short calls a `broken` run `kept`

Status: fixed
Found by: an independent tester, a model.

## How it showed

Only the towers had seen a host's start hang. A fetch ran out of disk after the hosts' batches, and `report` said `kept`. So did a fetch after Ctrl-C.

## Cause

The verdict missed only the batches of hosts with phones. It read the lack of any other writer's reports as "that one saw nothing". A fetch takes them last.

## Fix

The two ways to lack them have a rule each.

- **The directory lacks what the collectors have.** It holds the file `fetch-unfinished` from the first new report until it has all that any collector offered. Meanwhile it is never `kept`.
- **The collectors lack what the towers have.** If a host has no batch of some segment, `kept` needs a tower's reports up to 2 s after that. A tower gives its marks and records in one stream. To write that host off does without them.

We did not ask for a tower's last word in every run. With no gap on any host, no mark of a tower can change a verdict. Nor did we fetch marks first: a stand-in's batches matter as much.

The file marks the unfinished state, and not the finished one. So stored runs keep their verdicts, and a fetch that brings nothing changes nothing.

## Cost

A killed `run` leaves its directory `incomplete` until a fetch, even if it had everything. Whoever copies only the databases out of such a directory loses the mark.

## Tests

`partial_evidence_test.cpp` stops a tower's reports at every point of seeded hangs, and case Q308 withholds them from a real run. Both catch the planted bug `part-of-the-reports-trusted`.
