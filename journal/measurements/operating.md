# What an operator met in 0.5.0

A model took the operator's part on clusters of 5ec6ec6, with every node as a process on eight cores of one machine. Each figure is of one run, unless it
says otherwise. [Lost hosts](../decisions/lost-hosts.md), the pool of hosts, `status` and `stop` came of it.

## Faults and chores

| Situation | What happened |
|---|---|
| One host of 20 dead before the start | `run` ended with status 4 after `--wait`, even with `--force`, and its `--out` was spent. |
| One host frozen for 8 s before the start | All waited. Progress said "27 of 28" and named nobody. |
| Four hosts of 200 lost at half-time | The whole `--wait`, then `incomplete`. A write-off for each gave `broken` at 98.8%, although the others had 100%. About 15 of 1,000 would so break Kestrel Arena at 1,040 slots. |
| The whole back end wiped and moved in three waves, with DNS names | `kept`. Each node was back within 1 s. |
| A member at a new IP address | Refused, short of a new `init` and a restart of everything |
| A tower or collector at a new IP address | Unused, with no message, until the others restarted |
| A host at a new IP address | It reported, and the operator logged it as unreachable. |
| A host added | New keys everywhere and a full restart. Old disks were refused. |
| A host removed | All later hosts got other names. |
| A rack of 40 hosts, or a zone of 66 with a member, a tower and a collector | No other outcome changed, in three runs. `kept` once the disks were back, and `broken` if they were written off. |
| All members restarted | 5.8 s at 4,900 plans. With segments of 10 ms on five cores, 28 s at 21,000 plans and 81 s at 47,000, both off air. |

So the broadcast itself survived everything that it should. What failed was the bookkeeping around it.

## Many hosts

A small stream, and 40 phones on two receivers for each host. Cells have the share of a core, and private memory.

| | 30 hosts | 100 hosts | 301 hosts |
|---|---|---|---|
| Until all nodes are up | 1.2 s | 4.4 s | 9.3 s |
| From `run` to the air | 3.1 s | 4.1 s | 7.4 s |
| From the last frame to the verdict | 0.6 s | 0.5 s | 0.8 s |
| Operator | 2.5%, 11 MB | 5.4%, 23 MB | 10%, 57 MB |
| Collector | 1.6%, 6 MB | 3.0%, 12 MB | 6.5%, 32 MB |
| Tower | 4.3%, 6 MB | 4.3%, 9 MB | 3.7%, 11 MB |
| Member with etcd | 4.8%, 16 MB | 4.8%, 16 MB | 3.6%, 16 MB |
| Relay | 5.7%, 4 MB | 5.8%, 6 MB | 4.1%, 5 MB |
| Leaf | 2.7%, 3 MB | 2.3%, 4 MB | 1.7%, 4 MB |

Only the operator and the collectors grow, about linearly. 600 idle hosts took 5.5 of the eight cores, and were not on air after 40 s. `init` for 10,000 hosts took 42 s.
400,000 phones on 30 hosts were `kept` for 15 segments, with the export of `simulate`.

## A long run

54,000 segments on two hosts with 20 phones. Cells have memory and disk.

| | At 5,400 segments | At 21,000 | At 47,000 |
|---|---|---|---|
| Member with etcd | 34 MB, 136 MB | 44 MB, 144 MB | 55 MB, 158 MB |
| Collector | 5 MB, 5 MB | 5 MB, 9 MB | 9 MB, 15 MB |
| Host | 9 MB, 5 MB | 10 MB, 6 MB | 10 MB, 8 MB |
| Operator | 9 MB, 8 MB | 11 MB, 18 MB | 11 MB, 30 MB |

`report` took 1.3 s, `export` 0.7 s and a fresh fetch 13 s. Many hosts and a long run were not tried together, nor were separate machines.

## The rules in detail, as of 0.6.0

### Back up and restore

A run's directory is its lasting copy, and one node needs no backup: it starts on an empty disk. Back up the nodes to survive the loss of
all three members or all three collectors before a run is collected. Keep the directory that `init` made, too.

To back up, stop the nodes with SIGTERM, archive each data directory, and start them again:

```sh
tar -C /var/lib/layercast/collector-1 -cf collector-1.tar .
```

To restore a node, stop it, replace its whole directory, and start it with the same command:

```sh
mkdir -p /var/lib/layercast/collector-1
find /var/lib/layercast/collector-1/ -mindepth 1 -delete
tar -C /var/lib/layercast/collector-1 -xf collector-1.tar
```

| Restored | The cluster then has |
|---|---|
| Some nodes, while another member and another collector kept their disks | All that those hold. The restored ones catch up. |
| All three members, while the collectors kept their disks | The runs that it had at that backup, without the collected ones whose reports have been erased since |
| All three collectors | What the hosts and towers still hold. Start all three before you fetch: a host's gaps are then [in doubt](../decisions/doubt.md#doubt). |
| Every node, from one backup | The runs that it had at that backup. One that was on air ends there, as if the cluster had been switched off. Fetched into a new directory, it shows the segments that aired after the backup as `off_air` or `down`, so keep the run's own directory. |

A tower that was away meanwhile may alone know a run that the store has lost. It joins the one on air, unless the store has been rebuilt
since that one began. Until then it gives its own run only to a node that has none, and to no node once a peer has offered it another.

A copy that was made while the node ran may be torn. A node notices that as it starts, saves the records that are whole, and gets
the rest from the others. Never unpack a backup over files that are there: a database and its `-wal` file belong together.

### Upgrading

Nodes take links only from their own version. A node logs the first such refusal and counts them in
`layercast_other_versions_refused_total`, and `run` names the node and exits with status 4. `report --cluster` names the store's version
when it cannot list the runs.

1. Between runs, stop every node with SIGTERM.
2. Install the new version everywhere, and start the nodes on the same directories and keys.

A data directory names its owner in `node.json` and `node-copy.json`, and a node mends a damaged one from the other. It refuses
another node's directory, and an unnamed one with files that it would take for its own, such as `etcd` or `run.json`.

A node converts its data directory as it starts, also after a crash, and an older release then refuses it. The last run
of 0.2.0 or 0.3.0 counts as not collected until it is [fetched](../decisions/fetching-runs.md#fetch-a-run). Runs that 0.4.0 collected leave the store in their
turn, but the collectors erase their reports only after one more fetch has found them whole.

Old keys still work, with two exceptions. For those, run `init` into a new directory, copy the `id` line of the old
`cluster.toml` into the new one, and hand out the new files. The data directories stay.

- Keys made before 0.6.0 do not state their role. A member refuses them if its machine or a tower's has the name of a node with fewer
  rights that runs elsewhere, such as `host-1`.
- Keys made by 0.2.0 lack the key identifiers that strict TLS clients such as Python 3.13 demand of the metrics port.
