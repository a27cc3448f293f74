# B260: A tower in doubt gives its lost run to a restarted host, and that ends the run on air

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

A tower returned with a lost run that was still under way by its clock. The store had been rebuilt since the new run began, so
the tower could not join that. A host restarted and took the lost run from it, and its higher serial then won on every node.

## Cause

The fix of J220 let a tower give a run in doubt to any node that has none, since it may be the last of its cluster. It did so
even while its peers were plainly in another run.

## Fix

Once any peer offers another run, the tower gives its own to nobody, for as long as that stays in doubt. A tower that is in
doubt itself offers nothing, so it does not count. For the first 0.4 s of a doubt the run is withheld too, so that peers can speak.

| Other cure | Why not |
|---|---|
| Offer it only while the store is out of reach | A store that was wiped in mid-run answers, and the tower is then the last to know the run on air. |
| Let the doubt travel with the run | Hosts and members would need rules to end a doubt, and the wire would change. Not built. |

## Cost

Up to 0.4 s for a node that restarts just as the last tower's run falls into doubt. A tower that reaches no node of the new run,
but does reach a restarted one, has no sign of the new run, and still gives out its own.

## Test

`tests/cases`, case B260. `FeedLinkTest.ARunInDoubtGoesToANodeWithoutOneUntilAPeerOffersAnother`.

## What is left

[V28](V28-lost-run-returns-after-a-restart.md).
