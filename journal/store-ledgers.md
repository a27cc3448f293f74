# The store's own ledgers

## The problem

[store.md](store.md) explains why no etcd starts twice on the same files, and why 0.2.0 read those
files itself to rebuild the store. The readers were 449 lines, and took any etcd for 3.4. Three cases
within the documented limits also failed, all with plans of 200,000 slots: the operator asked for 400 MB
of plans in one read and never got them, a gap made it ask for everything again every 5 s, and a full
quota blocked every later run. An idle etcd wrote 330 MB of log a day.

## Options

| Option | Why not, or what it costs |
|---|---|
| Keep the readers, and check the version | Ties every future package to 3.4. Not built. |
| Write each plan twice, then rebuild with `--force-new-cluster` | The second write should sync the first one's commit index on a quorum. But that is how etcd happens to write its log, not a promise, and a change of leader between the two breaks it. Not built. |
| Members follow etcd with a watch, and write their progress back to it | Three more entries in the log for each plan, and compaction during a run. Not built. |
| Towers send the values to the members | Four copies of the settings over the operator's slow link. Not built. |
| **Towers send keys and hashes, and members copy from their own etcd** | Chosen. One more round trip for each commit. |

The records are written once, so a ledger needs no positions, terms or replay. A rebuild is the union of
the three, and the only conflict is over a value that etcd chose but two ledgers never confirmed. The
ledger of the later generation wins it. etcd's files became scratch, so it runs without `fsync`.

Four things turned up while I designed it:

- **The operator must confirm what it reads.** It could otherwise copy a plan that etcd had and no
  ledger, which a rebuild would lose and another tower replace. Whoever reads etcd directly, as the
  checker does, can see such a plan for the few milliseconds before its sync. It has not been aired.
- **A member must not confirm before its ledger equals its etcd.** Otherwise one generation number could
  not describe a whole ledger.
- **A union brings deleted runs back** from a rewound disk, perhaps with holes. 0.2.0 kept a tombstone for
  every run. Now a commit asks that no run has a higher serial, which needs no tombstone and still lets a
  tower carry on if all three disks are wiped.
- **A full quota cannot be cleared safely.** The next run's key must be written before the last run's
  plans go, and a full etcd refuses that write. So the quota is off, and `run` limits a run's size.

## Measurements

Local runs on four shared cores, with 5,400 plans of 1,400 slots committed before air time by both towers:

| | 0.2.0 | Ledgers |
|---|---|---|
| A commit | 2.8 ms | 3.7 to 3.9 ms |
| A rebuild | 1.6 s | 3.3 s, then 1.9 s |

The first rebuild looked up each key of a page on its own. Reading the page as one range gave the second
figure. Of five rejoins, four took 6.3 s from joining to voting and one 0.4 s, as in 0.2.0. etcd's source shows that
a starting member waits a whole request timeout for its own announcement, which fits the old guess that
the announcement arrives inside a snapshot.

Plans are now zstd frames. 0.2.0 had left that out so that older nodes could read them, and nodes of
other versions are now refused. After 5,400 plans etcd holds 27 MB instead of 42 to 47, and the member 5 MB
with no peak, where saving a log took 89. With 10,000 plans of 200,000 slots, etcd held 32 MB.

The three cases that failed now end `kept`, with every plan copied: 2,000, 11,200, and 897 around a gap of three.
The largest takes 80 s to commit its 10,001 plans before air time, which is close to `--wait`'s 90 s, and each
tower holds those plans uncompressed, in 2.4 GB. Seven small runs on a cluster that had just aired it were all kept.

The growing log was one warning, "ignoring common name in gRPC-gateway proxy request", for each of the
towers' 20 polls a second. etcd now logs errors alone, and the member rotates the file.

The rules held in 64 seeds of `storm_test.cpp`, with kills, pauses, cuts, wipes and rewinds under two rival
towers: no segment had two plans, and none was lost.

## Directories of 0.2.0

An orderly stop left `saved-log`, in a format of our own. After a crash there are only etcd's files.
Keeping the readers for that one case would have kept all 449 lines, so etcd reads a copy with
`--force-new-cluster`. As store.md measured, that drops a last entry whose commit the disk had not seen. It can only
be the last write before the crash, within the 2 s in which etcd writes its database. The manual says how to avoid even that.

## Newer etcd

Only 3.4 could be run here. Of our flags, the source of etcd's main branch lacks just
`--experimental-peer-skip-client-san-verification`, and has it without the prefix. A configuration file
would ignore unknown keys, but silently, so the member asks `etcd --version` instead.

## An old operator

Trying the upgrade by hand, I pointed 0.2.0's `run` at new nodes. They refused its links, but it reaches
etcd directly. It stored its settings uncompressed, and both towers exited on reading them. Every client
of 0.2.0 demands the key `open`, so that key now carries the version, and other versions find the store closed.
