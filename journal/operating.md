# What an operator met in 0.5.0

A model took the operator's part on clusters of 5ec6ec6, with every node as a process on eight cores of one machine. Each figure is of one run, unless it
says otherwise. [Lost hosts](lost-hosts.md), the pool of hosts, `status` and `stop` came of it.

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
