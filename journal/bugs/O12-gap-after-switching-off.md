# O12: Once the cluster was switched off, a host's own disk no longer proves its gap

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host lost power late in a run, and the whole cluster was restarted. Its gap stayed unreported.

## Cause

It recorded its return only on learning the run time, which nobody knew any more.

## Fix

A collector's inventory now also lists the towers' records. If it has the last segment's, the run is over, and
the host closes it. To close at once, as proposed, would have brought R2 back, and a mark would have voided
the gap whenever collectors start before towers.

## Cost

A few bytes in each inventory.

## Test

`tests/cases`, case O12. The case is the test.
