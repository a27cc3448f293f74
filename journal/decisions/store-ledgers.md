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

## Measurements from before 0.6.0 was finished

### Time and space

Three members on one shared Zen 5 machine, in a local run with every plan committed by both towers:

| | |
|---|---|
| A commit | 4 ms |
| A first start | 0.4 s |
| A rebuild from the 5,400 plans of a match | 1.9 s |
| A rebuild from the 86,400 plans of a day, on four busy cores | 3 s until commits resume, and 75 s until fetches do |
| A rejoin | 0.5 s. After some thousands of plans it is often 6 s, and 3 s more if the member led. |

| Plans of Kestrel Arena | The member's own memory | etcd's | The data directory |
|---|---|---|---|
| 700 | 3 MB | 19 MB | 128 MB |
| 2,900 | 5 MB | 26 MB | 131 MB |
| 5,100 | 5 MB | 27 MB | 135 MB |
| 10,400 | 5 MB | 28 MB | 143 MB |

Memory is `RssAnon`. etcd keeps the last 5,000 to 5,500 entries of its log in memory, two for each
segment, so it levels off after 2,700 segments. The store keeps every plan of the current run, because
a key that is gone could take a second plan. Later runs reuse the space of those that were deleted.

## The rules in detail, as of 0.6.0

### Committing a plan

1. A tower sends etcd one transaction: create the segment's key unless it exists, and otherwise read
   it. A timeout proves nothing, so the tower repeats it on the next member, first after 400 ms and
   later if answers are slow. It also leaves a member that has held up two writes in a row.
2. It sends the key and a hash of the value to all three members. Each copies the record from its
   etcd to its ledger, and answers after the sync.
3. The plan is committed once two have answered.

So etcd decides which plan a segment has, and the ledgers make it last. Every 2 s a member also
compares its ledger with its etcd, and gives each what it lacks. So the third copy follows even if nobody asked for it.

The operator reads plans in pages of about half a megabyte, and confirms each page in the same way.
Settings go in compressed pieces, and `--wait` applies to each piece. The timeouts allow for a link of
100 kbit/s. Once a new run has begun, earlier ones can commit nothing more. They
[stay until they are collected](fetching-runs.md#fetch-a-run). `src/cluster/store/store.proto` lists the keys.

### Recovery

A rewound disk looks like any other, and a voter that has forgotten can help to commit a second plan.
So etcd never starts twice on the same files, and nothing reads them after it has ended.

| Situation | What happens | Commits |
|---|---|---|
| One member is down, paused or cut off | The other two carry on. | Go on, after an election if it led |
| One member is slow, or stalls again and again | If it leads, the other two notice that reads wait for it, by 100 ms on average, and elect one of themselves. They do not if requests between the two are held up as well. | As above |
| A member starts again, and the others vote | It joins etcd as a learner under a new identity, and is promoted once it has caught up. It confirms nothing until its ledger and etcd each have all of the other's records. | Go on |
| Two members are paused or cut off | The store waits for one of them. | Stop |
| A member starts again, and the others have no quorum | It waits until they have one, or until all three are in touch. | Stop |
| All three are in touch and have no quorum | Each copies its etcd to its ledger and ends it. On a full disk it ends etcd first, and writes the copy from memory. They bootstrap a new cluster, and fill it from all three ledgers. | Resume once it has the newest 1,000 plans of each run |
| etcd dies, or makes no headway for 10 s with all three in touch | Its member begins again, as after a restart. | As above |

The older plans of a long run follow while towers commit. Fetches and new runs wait for them, and so for all three members.

The first start is a bootstrap from three empty ledgers, so it needs all three members.

A ledger is checked whole at each start. A damaged one is set aside, and every record in it that passes
its checksum goes into the new one. The other members supply the rest. A log that a power loss tore counts as damaged.
A ledger of a newer format, with other tables, is refused and left alone.

Towers propose the plans that they hold again whenever the store has been rebuilt.

A member may bring back a run that the others lack, as when they were started before their volumes were mounted. If its
serial is above that of a run which was begun meanwhile, it is listed only once the next run has begun, so that it does
not take the air.

Ledgers may disagree about a key, for example when an old disk comes back with a value that was never committed. A
bootstrap then takes:

1. The value from the latest *generation*. Each bootstrap starts one, and a ledger knows that of each record, even if it died
   while it joined.
2. If those disagree, the value that two ledgers hold.
3. Otherwise none. The segment gets no plan, and only a tower that has one on its own disk airs it. A fetch gives the run's
   directory the value that the hosts heard.

When a member joins a running store, the store's value stands. Either way each member logs the key, and keeps its own value
under `unsettled/` until the run is deleted.

### Limits

- A plan is lost only if every copy of it is wiped, rewound or damaged before it is copied
  again. Even then a tower that aired it stays off air rather than air another.
- If a member restarts while another is down, nothing commits until that one is back, and `run` names it. The restarted
  one may have been rewound, and the missing one may hold the other copy of a plan. If its machine is gone, start the node
  on another with the same keys, and an empty directory.
- The first rebuild after an upgrade can bring back a run that release 0.4.0 or earlier deleted while a member was down.
- A tower commits the plans that are due in one transaction: up to 100, or 256 kB. If segments come faster than that, it
  skips some, which go `off_air`, unless `plan_ahead` makes up for it. `run` refuses segments of 1 ms that `plan_ahead` does not cover.
- A commit takes several round trips between the members, so keep them close together. A tower waits at most 1 s for
  etcd's answer, or four of its round trips to the members if that is longer.
- Plans 3 s ahead stay on air with 18% of packets lost. That takes Linux 6.15 or later on members and towers, where the store's
  connections retransmit after 10 ms.
  On an older kernel, segments can go off air, which is a [known issue](../../docs/known-issues.md).
  Otherwise such loss can hold commits up for several seconds, so keep `plan_ahead` at 10 s or more.
- A run's plans may take 2 GB when compressed, and `run` refuses more. etcd's own quota is off.
- etcd maps 10 GiB of address space. Under a `ulimit -v` below 12 GiB it maps 2 GiB less than that limit, or 256 MiB, and commits nothing
  once its file is that large. A member needs a limit of 2 GiB or more.
- The package carries the etcd of the Debian that built it, and the store is tested with that. Flags
  follow the version: etcd 3.6 and later get no experimental one, but have not been run.

### Looking inside

| In the data directory | Holds |
|---|---|
| `ledger.db` | The records, in SQLite, each with a checksum |
| `etcd-scratch/` | The running etcd's files, 128 MB or more. They are never synced, and go when it ends. |
| `etcd.log`, `etcd.log.1` | etcd's errors. At 1 MiB, or at a new start, the first replaces the second. |
| `*.damaged*` | Files that failed their checks. The member saved what it could from them. |

The metric `layercast_store_serving` is 1 while a member votes, has a leader and confirms new plans.
`layercast_store_joins_total` and `layercast_store_foundings_total` count its rejoins and bootstraps, and
`layercast_store_elections_called_total` the times that it stood against a slow leader.

etcd's client port takes the keys of members, towers and the operator, and its peer port those of members. Others fail in
the TLS handshake, because etcd gets the cluster's authority with name constraints. They go by the role that each
certificate states, in the form of a mail address such as `tower@layercast.invalid`. etcd also demands a peer's address in its
certificate. So a member that has moved signs itself another, and the other two trust its key for that on their peer ports alone.

With the operator's keys, `etcdctl` can read the store on a member's fourth port. Plans and settings
are zstd frames.

```sh
etcdctl --endpoints https://10.0.0.1:7403 --cacert DIR/authority.pem \
  --cert DIR/keys/operator/certificate.pem --key DIR/keys/operator/private-key.pem \
  get --prefix --keys-only plans/
```
