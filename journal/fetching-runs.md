# A run outlives its operator

## The problem

The cluster held all of a run, but `report --cluster` needed the operator's directory for its settings. And the next
`run` deleted the settings and plans of the last, whoever had them. The operator also told the collectors that it had a
run as soon as no host owed a report, which was before it had the plans or the towers' records.

## What may be deleted

This rule lost data in several ways. [One list of whole runs](whole-runs.md) replaced it.

| The store may drop a run once | Why not, or why |
|---|---|
| The collectors list it as collected | That needs every report. A run that was replaced on air, or lost a host's disk, never has them, and would hold the limit for ever. |
| It is over, and has been fetched | Nobody can tell that a run is over whose nodes all restarted and lost the time. |
| **An operator has synced as many plans as it has** | Chosen. The note carries the count, so it lapses by itself if the run goes on. |

Collectors still erase only runs that were whole, since a host that was away may yet deliver. The operator syncs its
file system, notes the run in the store, and only then tells the collectors. The other order could list a run as
waiting to be fetched whose reports are gone. The sync is of the file system because a directory may be a fresh copy,
and because closing a second descriptor on an SQLite file drops the process's locks on it.

## The limit

etcd has no quota, so space is not the harm. A rebuild is: it takes 1.9 s for 5,400 plans, nothing commits meanwhile,
and `plan_ahead` has to cover it. So the limit is on the plans of earlier runs, and not on their number. At 5,000, a
collected match goes at the next start, as it did, and short runs can be fetched again.

Trying the refusal by hand showed a trap. An abandoned run of 6,000 segments was still on air. It gained a plan between
each fetch and the next start, so it was never collected and could not be replaced. For the latest run, the limit now
counts only the plans that nobody has.

## What stays with the operator

Its log of faults and restarts is not in the cluster. No ruling rests on it, and an operator that is gone sees nothing
to log.
