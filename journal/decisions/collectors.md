# Collectors: one protocol for three links

## The problem

Reports travel from hosts to collectors, between collectors, and to the operator. On each link either
end can restart with less than it had. Three protocols would be three sets of recovery bugs.

## Choice

On every link one end gives and the other takes. The giver says what it holds, the taker answers with
what it holds, and the giver sends the difference, one delivery at a time. Nothing is remembered about
a peer from one connection to the next, so a first delivery, a retry and the refilling of a wiped disk
are the same code.

We considered, and did not build:

- **A cursor into the giver's log.** It is smaller on the wire, but a rewound disk reuses positions, and
  that is the very fault that we must survive.
- **Hash trees.** Keys are runs of consecutive segments, so ranges are already exact and small: a match
  on 1,000 hosts takes under 40 kB, and a host hears only of its own few bytes.

Ranges do not show two collectors holding different bytes under one key. That is found only when the
second copy is delivered. A key has one writer, with a random 64-bit name, so it would take a bug.

## Catching up

A restarted collector answers the operator once it has everything that its peers held when it reached
them. If it waited for a peer that is out of reach, the verdict could be kept from the last copy of a
report. It waits 3 s and then answers, which is safe because the verdict reads the union and calls the
rest `unreported`. For the same reason a collector whose disk takes nothing answers at once.

## Damage

At first we meant only to set a damaged file aside. But one rotten row would then have cost a host all
its unsent reports, so every readable report is copied to the new file first. A giver checks each
report as it reads it. Otherwise it would go on claiming a copy that nobody will take, and the lost
copy would never be made again.

A host whose disk is full could send its reports unsynced. We keep them in memory instead, so that
collectors never hold segments that the host's next incarnation does not know of. The price is that
they are lost if the host dies before the disk recovers.

## Measurements

On a 32-core virtual machine at a load of about 80, with batches of 40 phones:

| | |
|---|---|
| A collector under 100 hosts | 17 ms of CPU a second |
| From sealing to acknowledgement, 100 hosts | 16 ms at the median, 43 ms at 99%, 75 ms at most |
| Refilling a wiped collector with 540,000 reports of 1,000 hosts, all three in one process | 6.8 s |
| The refilled file, against one written segment by segment | 24.6 MB, 24.5 MB |

The refill stored 1,072,480 reports, since both peers send nearly everything. A whole match on 1,000
hosts would take about 70 s at that rate, during which the other two answer. Asking each peer for half
would need the two links to know of each other, and we left it.

Deliveries take the earliest segments of every host together. That is the order of the table, so a
refill appends as a run does.

## A thousand hosts

A collector's machine used 85% of a core under 991 hosts, tunnel included. `collector_bench` puts 1,000
reporters in one process against three real collectors. Its first profile was three quarters handshakes,
which I nearly took for the answer. They were the benchmark's fault: its one thread could not shake 3,000
hands before they timed out, so links closed and opened all the time. With hosts joining one by one, over half
the time was the kernel's, in sending, polling and syncing, and SQLite had 7%.

| Reports arrive within | Before: CPU, packets and syncs a second | After |
|---|---|---|
| 200 ms | 13 to 18%, 7,500, 122 | 7 to 9%, 4,950, 11 |
| 900 ms | 20 to 29%, 8,100, 502 | 8 to 11%, 5,100, 47 |

The busiest of the three is the one that was being profiled. Three changes made the difference. Commits are at least 20 ms
apart. A host makes no offer while the collector is known to hold everything. And a host's keep-alive
waits 1.5 s, so a batch a second makes it needless.

The collector's own keep-alive is 2 of the 5 packets left. It stays, because a host that hears nobody for
1.5 s calls itself cut off. This was not run again on separate machines.

## Forgetting runs

Collectors kept every run for ever. Keeping only the last few would lose acknowledged outcomes of a run
whose operator had died. So the operator says when it has a run whole, and only such runs expire, four
runs later. Collectors share that list, or one that was down would keep giving the run back. To an offer of
an expired run a collector answers that it holds it all, so a host that was long away can clear its spool.

## Measurements from before 0.6.0 was finished

### Collectors

```sh
cmake --build build --target collector_bench && build/bench/collector_bench --scatter-ms 900
```

1,000 hosts each report 40 phones a second to three real collectors over loopback, and an operator
copies it all. On a shared Zen 5 machine a collector takes 8 to 11% of a core, and 5,000 packets a
second. Most of that is the kernel's, so a machine whose packets are dear, as in a tunnel, needs more.
A handshake takes about 2 ms, so a restart costs a few seconds of a core.

## The rules in detail, as of 0.6.0

### Collectors

A host syncs each report to its spool, `spool.db`, and sends it to all three collectors. A collector
commits all waiting reports together to `reports.db`, and answers after the sync. A report is
acknowledged when two collectors hold it.

Towers report [what they sent](excuses.md#why-slots-were-missing) in the same way.

Hosts, towers, collectors and the operator compare what they hold on every connection and at least every 2 s,
and copy what is missing. [`reconcile.proto`](../../src/cluster/collector/reconcile.proto) is the protocol.

| Event | What follows |
|---|---|
| A collector starts on its own, an old or an empty disk | It checks every report on its disk, which takes about 0.5 s for a million, and catches up from the other two before it answers the operator. It waits 3 s for one that is out of reach. |
| A collector's disk is full or failing | It acknowledges nothing, still serves what it has, also after a restart, and catches up when the disk works. |
| A host's disk is full or failing, or hangs for 0.5 s | Reports go to the collectors from its memory, and to the spool later. Those that have not left when it dies are [unreported](excuses.md#hosts-with-no-batch-for-a-segment). |
| A database or its log is damaged, or they are of different moments | The node finds that as it starts, or when it next reads there. The file is kept as `FILE.damaged-ID`. A new one starts with every report that still passes its checksum, and a collector gets the rest from the other nodes. |
| A database file is in a newer format | The node exits with status 2, and leaves the file alone. |
| A report is damaged, is another host's, or differs from the one under its key | It is refused, logged as critical at both ends, and counted in `layercast_collector_reports_refused_total`. |

Beside the spool lies `progress`: 512 bytes that are overwritten and synced after each report, and say how far
the host has got. A full disk can still take that. If it cannot be written, it is removed. A disk that hangs and then loses power,
or is rewound, knows too little, so a host also tells its feed parents how far it has got. They sync that to their file `children`, and tell its successor.
If no collector has taken a batch after 1 s, the parents also report a mark, and another with how far the host got when that
trouble or their link ends. Those segments are then never `down`. If a parent dies in between, the ones that it may have heard of are `in_doubt`.
`progress` also names the latest blocks that the host had whole, which proves that they were on air.

A host that dies before air time has a gap from segment 0 only if `run` had told it that the start was not yet fixed. Otherwise it
may have played that run on another disk, so `progress` names no run until the host learns the time.

A tower that was down when a run began may give a restarted host the run before. `progress` has its run's serial, so the
host leaves its own run open, and accounts for its gap once it hears of that run again.

A host dials the collectors as soon as it starts, whatever its disk does. If any node answers, and for 1 s it finds no
way to a tower, it reports a mark. Its successor then cannot call that time `down`.

A host also reports a mark when a slot has been due for 1.3 s, not counting pauses and cuts of 1.5 s, and another when
its feed has recovered. So [no kill excuses](excuses.md#hosts-with-no-batch-for-a-segment) what a failed feed was losing.

A host erases a run from its spool once it is reporting a later run and all three collectors hold the
whole of it. Collectors keep a run until a directory has had it [whole](fetching-runs.md#fetch-a-run), and for four more.
