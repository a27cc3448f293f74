# The cluster's promises under load

Part of [the last check of 0.5](../final-check-0.5.md). Later fixes were not put through it again. Rows such as B6 and D29 are those of
[the list of promises](promises.md). The italics that end a broken row say what became of its bug.

Commit 090c6ef6, checked by an independent tester, who is a model. Of 68 rows, 62 held, 5 are broken by one bug, C50, and 1 was not checked.
No run lost an acknowledged report, gave a false layer or a second plan, or was falsely `kept`.

## Method

Each node is a process in a network namespace of its own, on one machine. The lab of `tests/promises` gave the namespaces, disk faults, taps and
formats. The driver, the schedules and the checker are new, and share no rule with its judge.

The record has every bundle from both towers with a hash of each slot, reads of etcd four times a second, every collector's receipts,
the hosts' rings, the disks after each loss of power and at the end, and the export. The checker compares it with `simulate`, phone by phone, and with the log
of faults. *Equal* means equal to `simulate`, under the plan that was stored.

## Runs

Seed 7102, on six cores of a busy machine. The loaded runs have 28 nodes, 20 of them hosts with 3 receivers each, and 55% of the crowd that `run` advises.
Sizes vary, groups are uneven, and the budget is about 1% above `min_budget`.

| Run | Load | Faults | Verdict |
|---|---|---|---|
| Within the limits | 14,850 phones, 70 s, cores 56% busy | 61, scripted: the first tier, brief and long cuts and pauses, all members and all collectors without power, wiped, rewound, flipped, full and hanging disks | `kept` |
| Drawn, within the limits | 21,450 phones, 100 segments of 500 ms, 61% | 76, on every role | `kept` |
| Past the limits | 15,250 phones, real files, `corrupt`, 53%; the rival tower won 21 of 70 plans | 26: both towers stopped under host faults, failed feeds, aborts, a wiped host, a hanging disk and then no power | `incomplete`, as it must be |
| Drawn, reckless | The same, 67%; the rival won 27 | 144, with second faults at the edges of a host's, and the operator wiped | `kept` |
| Four networks | 1,500 phones | 18% loss with reordering and repeats; that loss with 12 kills; no UDP; strangers | `kept` |
| Commands | Up to 71,000 phones | Local runs, 13 runs on one cluster, signals, disks, stored runs | As promised |

On bcdc1d6a, with seed 7101, the same schedules ran with 18,700 phones. So did 18 more drawn ones of 2,400 phones on two cores (seeds 11-19, 21-23, 31, 33-35, 37 and 38), with segments of 250 ms to 2 s,
a bad network in six of them, and mostly no operator. Seed 37 found C50. Three other things showed there, and none was repeated:

- Two phones of an untouched host were `missed`, while the checker's own work shared the cores.
- With `spread_ms = 950` on two cores, an untouched host missed one segment among faults of the back end (seed 31). The manual names that limit.
- With segments of 500 ms on two cores, a host that restarted into a cut of 80 ms, with both towers out, took 3 segments to resume (seed 18).

## Rows

*Held* covers the clauses that the evidence names. "Not:" lists those that were not tried.

| Row | Result | Evidence |
|---|---|---|
| B1 | held | 5.5 million outcomes, none above `simulate`; 548 aired checksums and 78 dumps equal the files |
| B2 | held | 2,611 base layers `failed` under `corrupt`, at the formula's rate; dumps lack them |
| B3 | held | 421 aired plans never lacking from etcd; 182 on two ledgers after all three lost power |
| B4 | held | 6 segments in which a tower died, with a rival, ended under one plan |
| B5 | held | 424 segments with one digest on air, in etcd, on hosts and fetched; 15 on air around a wipe of all ledgers |
| B6 | **broken** | C50: plain kills at 10-18% loss leave a group short by `in_doubt`. On a clean network the lowest share within the limits was 99.74%. *[C50](../../bugs/C50-restart-on-a-lossy-network.md) is still open.* |
| B7 | held | 3.8 million outcomes equal beside faults elsewhere |
| B8 | held | 121 receivers equal within 2 segments of a restart. See seed 18 above |
| B9 | held | 48,450 outcomes of receivers stopped past the deadline have no layer. Not: frozen clocks |
| B10 | held | 8,263 acknowledged reports fetched unchanged; 11,117 receipts borne out after a loss of power |
| B11 | held | A row for every phone and segment, but for a wiped disk and a hanging one that lost power while cut off, which the manual names as limits |
| B12 | held | 9 exports with no row twice, and totals that equal the rows |
| B13 | held | 284 segments of exactly `budget` slots; 89,900 outcomes equal with all collectors dead |
| B14 | held | 99.53% at `min_budget` with 20% loss in bursts; a plan that ignores them gets 81.9% |
| B15 | held | 40,000 phones for 10 s, none `missed` |
| B16 | not checked | Needs the machines |
| D1 | held | 307,178 slots with the same bytes from both towers |
| D2 | held | As B7 |
| D3 | held | 53,436 outcomes equal with hosts 1 to 8 dead or paused |
| D4 | held | 152,515 outcomes equal around cuts of up to 1.2 s; 55,193 around a 1.18 s pause of both towers |
| D5 | held | 1,856 absences of a receiver, each matched with such a fault of its own |
| D6 | held | Struck hosts stayed `off_air` under silent towers; a brief kill or pause excused no failed feed; the run stayed `broken` after a write-off |
| D7 | **broken** | C50: a dead host is `in_doubt` on a lossy network. On a clean one, 92,452 outcomes inside plain faults were all absent. *[C50](../../bugs/C50-restart-on-a-lossy-network.md) is still open.* |
| D8 | held | 80,801 changed outcomes, none blamed on the radio; overload was `missed`, a cut feed `feed`, silence `off_air` |
| D9 | held | 33,747 bundles neither early nor after their air time; 2,542 looks into rings with no slot early |
| D10 | held | The operator and its disk died on air; the run went on and was fetched whole. Not: nodes that share machines |
| D11 | held | A wiped host's gap was unreported, and what a hanging disk lost was not `down`. Not: restored backups |
| D12 | **broken** | C50: plain kills on a lossy network left 8 to 17 segments unreported, in three runs. On a clean one, none of 300,000 outcomes around a crash. *[C50](../../bugs/C50-restart-on-a-lossy-network.md) is still open.* |
| D13 | held | 9 verdicts and 38 groups recounted, with word and exit status |
| D14 | held | A measured slow resumption of 900 receivers made the verdict `broken` |
| D15 | held | 20 kills of a receiver, each of at most two segments |
| D16 | held | An aborted receiver and host were `failed`, and never absent |
| D17 | held | 16 stopped receivers were the same process afterwards |
| D18 | held | As B10, and all 8,263 on three disks at the end; hanging collectors acknowledged nothing new |
| D19 | held | Whole fetches just after two collectors were wiped; a rewound one caught up |
| D20 | held | A full collector stayed at 14 of 36 reports, served them alone, and caught up |
| D21 | held | 39,499 outcomes reported from full or hanging disks |
| D22 | held | A collector's database and a ledger with flipped bits were set aside, and whole at the end |
| D23 | held | Towers, members and collectors served again on their own, old and empty disks; hosts on their own and an empty one |
| D24 | held | 26 faults of members; 4 outages, each within its limit |
| D25 | **broken** | C50, within these limits. On a clean network all 3.8 million untouched outcomes were equal. *[C50](../../bugs/C50-restart-on-a-lossy-network.md) is still open.* |
| D26 | held | A tower restarted and aired with the store and the other tower dead |
| D27 | held | The notice came within a second, and the towers skipped ahead |
| D28 | held | No node ended by itself in 8 runs |
| D29 | **broken** | C50: 8 of 8 runs of its case. With no kills, 18% loss changed none of 30,000 outcomes; nor did blocked UDP. *[C50](../../bugs/C50-restart-on-a-lossy-network.md) is still open.* |
| D30 | held | Knocks at each role without keys were refused; 2,999 forged or replayed datagrams changed nothing |
| D31 | held | Six services and three etcd ports took the operator's keys and refused a host's. Not: single messages on a link |
| D32 | held | Nodes started in random order; six runs in a row were equal |
| D33 | held | 8 fetches into new directories gave the same export; a run not collected was whole after five more |
| D34 | held | 7 runs ended on their last report, or at `--wait` |
| D35 | held | 3 faults of hosts charged with just their rows, and 17 harmless ones with nothing |
| D36 | held | Written-off outcomes were present and not reached |
| D37 | held | Wall clocks up to 5.5 hours apart, by a preloaded library, changed nothing. Not: etcd's clock, or steps |
| D38 | held | 24 runs of 0.2.0 to 0.4.0 keep verdicts and counts; a link of another version is refused. Not: nodes' directories |
| D39 | held | Too large a crowd was refused; `--fit` took 71,000 and missed nothing; `--force` ran five times that |
| D40 | held | 137,200 outcomes equal beside 7 faults, with `spread_ms = 950` and 8,400 phones |
| D56 | held | Aired plans were on the tower's disk after a loss of power; a changed file stayed off air; no second plan after all ledgers were wiped |
| D57 | held | As B3, and 421 plans on three ledgers at the end; a replaced run committed no more. Not: ties, 100 kbit/s |
| D58 | held | A newer format was refused and left alone; a damaged database kept just its sound reports. Not: foreign reports |
| D59 | held | A replaced run was `incomplete`; the last four stayed. Not: 5,000 plans, a host's erasing |
| D60 | held | Three signals gave `incomplete` and left no process; a small disk and 1 ms segments gave status 4; `nodes.json` followed restarts. Not: 2 GB |
| D61 | held | 9 supervisors restarted their nodes, ended on signals and kept to their ports; 7 faults struck as written, and none without the operator |
| D62 | held | 2,542 block clocks never behind, going back or over 0.5 s ahead; a tower returned with no operator. Not: uneven delays |
| D63 | held | A tower reached 16 hosts and no more; stopped children held nobody up; TCP took over; a host reported after the last segment |
| D64 | held | Calm outcomes equal on 1 to 20 hosts, also with `corrupt`; receivers died with their host; one phone's stayed under 1 MB. Not: other codes |
| D65 | held | A share cut off; three first lines named the absent tenth; `not_sent`. Not: a group never present, two reports for a phone, a report after a write-off |
| D66 | held | 40 of 40 intervals hold the mean, and `predicted` matches it; stalls, switches and worst phones recounted. Not: events, the times |
| D67 | held | Ordered exports, a read-only copy, a guarded name, status 2 for damage, stale layers removed. Not: memory |
