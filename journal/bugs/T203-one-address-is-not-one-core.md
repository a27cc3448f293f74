# T203: Hosts that share an address but not their cores take turns, and miss

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

Three hosts with a core each missed 3 to 9% of an accepted crowd.

## Cause

A host took the larger of the dealer's count and the hosts listed at its address, which a local run relied on.

## Fix

A local run stores its count as the dealer does, and a host uses only that. A host that a standing fault keeps from telling its cores is counted with
those at its address, if they all share theirs.

## Cost

None.

## Test

Case T203, and `Mustered.AStruckHostJoinsThoseAtItsAddressOnlyIfTheyShareTheirCores`.
