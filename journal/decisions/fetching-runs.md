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

## The rules in detail, as of 0.6.0

### Fetch a run

Once on air, a run does not need the operator. The store keeps its settings and plans, and the collectors its reports.

```sh
layercast report first-try --cluster arena      # what an interrupted run, or a late host, left out
layercast report rescued --cluster arena        # a new directory: the latest run, whole
layercast report --cluster arena --list
layercast report older --cluster arena --run 5f0c3e9a71b2d846
```

A fetch first checks every report and plan that the directory has. If the cluster has the run, it sets a damaged file aside
as `FILE.damaged-ID`, and copies again what that had lost. At the end it syncs the directory and reads it back.

| The run is | Once `run` or `report --cluster` finds that |
|---|---|
| *Whole* | The directory has all its plans and a tower's last record, and no host owes a report. Or the run is collected, and every host that owes one is written off in that directory. If only the towers' last records are lacking, write off any host. |
| *Collected* | It is whole. Or it has left the air, all three collectors have answered, and the directory has all that the cluster holds. |

If a run is not collected, the command says why. The store lists the whole runs in the order in which they became so, whatever the
operators' clocks say. A run that the store lacks, and has not deleted, is whole only with a plan for every segment, and while a collector has some of it. If a disk brings
back plans that no directory has, their run is no longer collected.

| Run | The cluster keeps |
|---|---|
| Not collected | All of it. But once a directory has had all its plans and all that two collectors hold, after it left the air, the next row applies. It is the last to make room. |
| Collected but not whole, or one of the last four whole | All of it. If earlier runs together have over 5,000 plans when another starts, just its reports, which a directory of that run can still fetch. |
| Whole before those | Nothing |

A collector erases a run 128 kB at a time, between its other work, so it needs at most a few hundred kB of room for that.
It reserves each report's room in `reports.db` before it acknowledges it, so on a full disk it can reuse the room of that file's log.

Every plan in the store makes a [rebuild](store-ledgers.md#time-and-space) longer. So `run` exits with status 4, and names the
runs to fetch, while those that must stay have over 5,000 plans together. Of the latest run, which may still be on
air, only the plans that nobody has fetched count.

A run that another replaced on air ends there, and is `incomplete`. Its operator says so, strikes no more faults, and waits
5 s for the reports on their way. Only the operator strikes a scenario's faults and
logs what befalls the nodes. So no fault strikes once it is gone, and a new directory's verdict has no `events`.
An operator that is stopped or asleep skips the faults that it misses by over 3 s, and blames no node for that time.
One whose directory is removed exits with status 4, and the run stays on the cluster.

## Later rules, as of 6444f18c

- A host that got SIGTERM and delivered its reports owes none. A write-off leaves out the end that a stopped or replaced run lacks.
- A fetch makes dropped plans again, if it can read the run's video. Releases may plan differently, so a run from before an upgrade keeps its plans as long as its reports,
  and they do not count towards the 5,000. If they were dropped before the upgrade, only the directory that fetched them is sure to have them.
- After all three collectors are restored, a new copy of an earlier run has a lost host `in_doubt`, and is `incomplete` if the run had a fault that could be lifted.
  After all three members are, later runs can still be fetched, but lack their plans.
- Towers give each run's settings to the collectors, so that its reports can be fetched after the store has lost it. A collector that starts waits 3 s for one that is out of reach.
- In a run's directory, only `nodes.json` and the JSON files of 0.2.0 have no checksum. A damaged `run.json`, `written-off.json` or plan ends a command with status 2.
  Damaged outcomes are read from another copy or count as unreported, with a note. No verdict rests on `log.json`, and a read-only copy can be read.
