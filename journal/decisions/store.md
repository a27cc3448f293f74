# Recovering the store without trusting a disk

This is the design of release 0.2.0. [store-ledgers.md](store-ledgers.md) tells what replaced its readers of
etcd's files. The rules for learners and rebuilds still hold.

## The problem

Stop member C. Commit plan A on L and F. Kill both, put an old copy of F's disk back, and start F
and C. They elect a leader that never saw A, and plan B commits under the same key. Nothing on F's
disk says that it is old. So no restarted member may vote, and when two have restarted the store
has to be rebuilt from the most advanced of the three logs. The question was how to get at that log.

## Options for the rebuild

**`etcd --force-new-cluster` on the best disk.** This is the usual way, and it loses plans. It drops
every entry past the commit index on that disk, and a follower does not sync its commit index. I
tried it on plain etcd 3.4.23: put a key, kill all three members, force a new cluster from a
follower's disk, and read the key.

| Killed after the put was acknowledged | Key lost |
|---|---|
| after 300 ms | 0 of 10 |
| at once | 9 of 10 |

I ran the first row first, and it nearly talked me out of the worry. etcd writes its database every
100 ms, which hides the fault from any test that is not quick. It also gives no way to compare the
three logs before choosing one.

**Append a commit record to the log, then force a new cluster.** Not built. It needs a reader of
etcd's log all the same, and a writer too. The new cluster would keep the old one's identity, and
would acknowledge plans with one voter until a second had joined.

**Never take snapshots, and replay the whole log.** Not built. It saves the database reader, but
etcd keeps the log in memory, which would grow with every plan of every run.

**Read the files ourselves, and fill a brand-new cluster.** Chosen. It costs two small readers, of
the write-ahead log and of the bbolt database, which tie us to etcd's file formats; the package
carries its own etcd for that reason as well. In return:

- The first start and a rebuild are one path, so every test of any part exercises the rebuild.
- A new cluster has a new identity and three voters from its first moment.
- A log becomes a small file that is only ever replaced by a more advanced one, which makes "never
  throw a log away too early" a comparison in one function.

## What the overlapping failures forced

| Case | Consequence |
|---|---|
| A crash while the new cluster is being filled | The key `open` is written last. Clients compare on it, and a log without it counts for nothing. |
| A request refused before `open`, still in the log | My first plan was to replay the whole log over the database, first write wins. That would apply the refused request, since the database has `open` by then. Replay starts after the database's own index. |
| A late message from a member that has since moved on | All three sign a charter that names their lives. `recovery.h` has the argument. |
| A paused member that returns to a rebuilt cluster | Cannot happen: a rebuild needs its signature, given after its etcd ended. |
| An old disk whose log is longer than the new cluster's | Logs compare by generation first. The number is synced before founding, and is at least the wall clock, for the case where every disk that knew it is lost. |
| A second death during a rejoin | Two voters are left, so there is no quorum. Members count live voters and give up their etcd. |
| A new etcd asks a lagging member who it is | It could be told the dead voter's identity. A learner starts only once both others list the new one. |
| Anything that I did not think of | An etcd that serves nobody for 10 s with all three in touch is replaced. Ending an etcd is always safe. |

The rules are pure functions, and `recovery_test.cpp` runs them through 500 random orders of crashes
and late messages. It fails at the 27th if a member founds on its own view without waiting for the
other two signatures. Against real etcd, 240 seeds of `storm_test.cpp` (4 run in CI) made 3,248
founder starts and 358 rejoins under kills, pauses, cuts, wipes and rewinds, with two towers
proposing different plans. No segment had two plans, none was lost, and every storm settled.

## Tuning

A local run should cost little more than a simulation, and an idle etcd is not free. Three members on
a shared 32-core machine with a load of about 8:

| GOMAXPROCS | Heartbeat / election, ms | Cores, idle | Cores, 2 commits/s | Commit after the leader's death, median of 7 | First start, median of 9 |
|---|---|---|---|---|---|
| 2 | 100 / 500 | 0.045 | 0.056 | 0.97 s | 0.42 s |
| **1** | **100 / 500** | **0.033** | **0.043** | **0.97 s** | **0.42 s** |
| 1 | 50 / 500 | 0.042 | 0.053 | 0.97 s | 0.37 s |
| 1 | 200 / 1000 | 0.025 | 0.037 | 1.60 s | 0.77 s |

The last row saves 0.006 cores for a longer outage, which short segments can least afford. The times
after a leader's death cluster because they are sums of the client's timeouts. The three supervising
processes add 0.003 cores.

With the 5,400 plans of a match stored (GOMAXPROCS=2), a commit took 3 ms and a rebuild 1.8 s. A rejoin
took either 0.4 s or 6.3 s. The slow ones match etcd's request timeout; my guess, not confirmed, is
that the learner's announcement of itself reaches it inside a snapshot, so it waits for an answer
that never comes. The other two commit meanwhile, so I left it.

## Memory over a match

In a 90-minute match a member grew from 35 to about 150 MB. I took that for the plans themselves, but
5,400 plans of 2,748 bytes are only 15 MB. To see what it was, I started three real members and
committed one of Kestrel Arena's plans under 20,000 keys as fast as they would go, each twice, as two
towers do. Then I read `/proc` for the member and its etcd apart. Three things grew.

**etcd's log in memory.** After a snapshot etcd 3.4 keeps 5,000 entries for slow followers, and has no
flag for that. Both towers' proposals enter the log with their plans, so it is full after 2,500
segments, and Go lets as much garbage lie as there is live data. etcd's `RssAnon` in MB, lowest and
highest of the three members:

| Snapshot every | `GOGC` | 1,350 plans | 2,700 | 5,400 | 20,000 | CPU for 20,000, a follower |
|---|---|---|---|---|---|---|
| 2,000 entries | 100 | 48-58 | 70-81 | 81-94 | 93-112 | 22 s |
| 200 | 100 | 40-56 | 64-76 | 69-83 | 78-95 | 22 s |
| 200 | 25 | 26-30 | 37-43 | 40-45 | 57-59 | 31 s |
| **500** | **25** | **26-31** | **38-45** | **42-47** | **58-62** | **29 s** |
| 200, with plans deflated to 463 bytes | 25 | 18-23 | 22-29 | 24-32 | 35-44 | 24 s |

Deflating is best, and it shrinks the next two items as well. I left it out because it changes the
stored values: a tower of the released build, or anything else that reads a plan from etcd, could not
read them. That is a high price for 15 MB. Go's extra collections cost about 0.1 s of CPU in a local
run of 10 s.

**The member's own heap.** Saving a log holds the database, the write-ahead log and two serialized
copies at once: 89 MB for 5,400 plans, and 288 MB for 20,000. glibc kept 66 MB of that for good, so
every member that had ever restarted stayed large. `malloc_trim` alone left 33 MB, because it spares
the top of a thread's heap, and the threshold for that top rises with the largest block freed. With
the threshold fixed too, a member is back at 2 MB after a rejoin, and at 2 to 14 MB after a rebuild.

**The database's pages.** bbolt maps its file, at about 4 kB a plan, and a member that has been sent a
snapshot has all of it mapped: 22 MB for 5,400. These are clean pages of a file, which the kernel can
take back, and only deleting plans would stop their growth. The store keeps every plan of a run,
because a key that is gone can take a second plan.

After a rebuild the log holds every plan until 5,000 more entries have passed: etcd then had 56 to
62 MB for 5,400 plans, where it had had 82 to 104, and 130 MB for 20,000.

Members of the released build were killed after 1,300 plans and started again on the new one, which
was killed after 2,700 and 3,333. Each rebuild, from logs with several snapshots, gave back every plan.

## How short a segment can be

A tower commits one plan at a time. Outcomes that were `off_air` in 3 s of a scenario of 20 slots,
with the store on the same machine:

| `segment_ms` | `plan_ahead` 10 | A third of the run, or nearly | The whole run |
|---|---|---|---|
| 1 | 81% | 37% | 0 |
| 2 | 32% | 0 | |
| 3 | 1.2% | 0 | |
| 5 | 0 | 0 | |

So a commit takes about 3 ms, and it is the only thing in the way: with every plan committed before
air time, segments of 1 ms are kept. A least `segment_ms` would therefore refuse runs that work.
`run` refuses only those that would fall behind even at 2 ms a commit.
