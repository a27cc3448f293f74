# The core's promises, checked at 1033be44

**Method.** Each node was its own process, with its own network namespace and a disk in memory. A tap read both towers and the collectors' receipts.
At a segment's first packet, and after receipts, it read only the synced bytes of the nodes' databases. A new checker compared that record with `export`, `simulate` and the log of faults.
It borrows the project's link code, network lab and sync shim, and none of its judge. Most budgets were 2% above the smallest.

**Totals.** 108 cluster runs, 1,552 faults and 50.4 million outcomes compared. Nineteen runs had the full advised crowd, 18 half, 2 a fifth and 1 a forced crowd. The other 68 had 120 to 4,000 phones.
Segments lasted 0.1 to 8 s, and deadlines 0.15 to 10 s. No run lasted over 50 s. There were also six local runs.

**A flaw of the method.** Clusters shared five cores, and in about a quarter of the runs the tester's own work overloaded them. Those count for safety, and not for timing.
There the tap fell behind and raised flags for D9 and D56. For two runs with a rival tower, layers were not compared with `simulate`.

| Row | Result | What was seen |
|---|---|---|
| B1 | held | No layer was above `simulate`'s. 80 dumps equalled the source files. |
| B2 | held | With `corrupt`, 43 sampled `failed` outcomes each had a corrupted packet, and only true layers below. |
| B3 | held | 7,823 first packets had their plan on two synced ledgers, or on one after a wipe or rewind. Only four did not, just after all three ledgers were wiped. |
| B4 | held | Towers were wiped and lost power in mid-segment, in two runs with a rival. The digests stayed. |
| B5 | held | Aired, stored and fetched digests agreed in every run. |
| B6 | broken (V300) | Otherwise no run within the promise's limits was `broken` on free cores. |
| B7 | held in part | 81 receiver kills stayed within their share, where that was known. Eight hosts that restarted together at the full crowd cost hosts on the same cores about 1,500 outcomes, twice. That is V63. |
| B8 | held in part | In 403 restarts, absences ended within 2 segments on free cores. Two overloaded runs were slower, and were `broken`. |
| B9 | held | 1,370 blocks whose host was stopped or dead across the deadline had no layer. |
| B10 | held | 58,337 acknowledged reports were fetched unchanged, also after all three collectors lost power. |
| B11 | held | Rows were lacking only where the one disk that held them was wiped on purpose. |
| B12 | held | No row came twice. The totals equalled the rows. |
| B13 | held in part | 12,899 tapped blocks had exactly `budget` slots. Blocks with another count, as after a tower's restart, were not all traced. A cut of one host's reporting changed no other outcome. |
| B14 | held | Two bursty examples at `min_budget`, with four seeds each. The lowest share was 99.46%. |
| B15 | held | `run --fit` took all 40,000 phones on five cores, and none missed. |
| B16 | not checked | It needs the machines. |
| B17, B18 | held in part | In 241 replays the layer was the highest of full rank. Only two of them fell short of the top layer. |
| B19 | not checked | By reading only: the sources that were opened are C++. The store runs etcd. |
| D1 | held | 1.55 million slots were heard twice, with equal bytes. |
| D2 | held in part | Untouched phones were equal on free cores, but for 83 misses in one segment at the full crowd. Those were not traced. |
| D3 | held in part | Equal at half the crowd. At the full crowd on shared cores, see B7. The hosts' waking also cost 84 and 172 outcomes. |
| D4 | broken (V300) | It held in four runs with 26 such faults at the full crowd, with up to eight hosts or 40 receivers to a core. |
| D5, D8 | broken (V301) | No unequal outcome was ever put down to radio loss. Under overload, one segment of 0.1 s was `paused` 0.4 s after a pause had ended. |
| D6 | held in part | Faults of hosts hid none of a tower outage, in two runs. With a busy back end, `paused` ran on for up to 0.8 s. See V301 too. |
| D7 | held | Long faults were excused. A few segments at their edges were `in_doubt`, with segments of 0.5 s or less. |
| D9 | held in part | Woken towers left their lost segments `off_air`. Slot times were checked only roughly: two flags of 0.11 and 0.23 s fit the checker's neglect of interleaving. |
| D10 | held | The operator was killed and wiped in four runs. Each was fetched whole. |
| D11 | held | 14,000 destroyed outcomes were unreported, and the run `incomplete`. |
| D12 | held | No kill or loss of power left anything unreported. |
| D13 | held | Counts, word and exit status matched a recount in all 108 runs. |
| D14 | held | Resumptions of 8 and 11 segments gave `broken`. |
| D15 | held in part | A lone receiver kill cost at most two segments. Hosts were held only against a window around the kill. |
| D16 | held | Six aborts gave `failed`, with and without `--once`. |
| D17 | held | 48 stopped receivers lived on. |
| D18 | held | Each receipt's report was on that collector's synced disk within about 1.5 s, and on all three at the end. |
| D23 | held in part | 93 wipes and 73 rewinds. Only one host was wiped, and none rewound. |
| D24 | held in part | 99 faults of one member left no gap over 3 s. After all three returned it took 1.5 s, and 13 s under overload. Stores with many plans were left out. |
| D25 | broken (V300) | Otherwise as D2. |
| D26 | held | A tower lost power while the store was down, and then sent whole blocks. |
| D27 | held | Towers skipped ahead. `run` spoke 0.8 s after the first lost slot, and 1.2 s under overload. |
| D28 | held in part | No node ended by itself. Full disks were left out. |
| D29 | held in part | Equal at 18% loss with delay, repeats, reordering and two restarts, and with UDP blocked. A first try at 18% lost the whole run. Its delay line may have been starved, which was not proved. |
| D34 | held | Most runs ended within 1.5 s of the last deadline. With lost reports and `--wait 8`, it took 8.4 s. |
| D35 | held in part | No fault of the back end was charged with an absence. Other costs were not recounted. |
| D36 | held | 14,000 written-off outcomes became present and not reached. |
| D37 | held in part | One run with boot clocks days apart was equal. Wall clocks and rates were the same. |
| D39 | held in part | It refused 3 million phones and named a crowd. Two calm runs missed nothing. A third missed 542 while other work took its cores. |
| D40 | held in part | 951 was refused. 80,000 phones with faults at 950 missed nothing. Heavy decoding was left out. |
| D56 | held in part | Plans were on the tower's synced disk whenever the tap kept up. A tower was silent in exactly its two changed segments. A store with another plan did not arise. |
| D57 | held in part | All living ledgers had every aired plan at the end, unless all were wiped. Disagreement, earlier runs and a slow operator were left out. |
| D62 | held | About 36,000 block clocks never went back, lagged, or led by over 0.5 s. |
| D63 | held in part | Stopped hosts held up nobody, and 30 blocks of UDP cost nothing. Hosts that came back after the end reported. The limit of 16 was left out. |
| D64 | held in part | A receiver of one phone took at most 352 kB, with a video smaller than Kestrel Arena's. Orphans were not looked for. |
| D65 | held in part | Three shares were cut off, and a first line told of 41.67% absent. Double reports were left out. |
| D66 | held in part | 39 of 40 intervals held the mean. `predicted` was 97.77%, against 97.70% outside the event. Viewers and times were left out. |
| D67 | held in part | A read-only copy, order, a guarded formula, status 2 on damage, and stale dumps. Memory was left out. |
| D81 | held in part | The reported `latency_ms` never passed the margin. Nothing measured it from outside. |
| D82 | held | Four vanished hosts of a pool were proved `gone`. Their two short runs were `incomplete`, which is KA14. |
| D83 | held | The named crowd was accepted in 19 runs of 19. For misses, see B7, D2 and V300. |
| D84 | held | LTE and a capped video at `min_budget`, with four seeds each. The lowest share was 99.67%. LTE's shares are the verdict's own. |
| D85 | held | 20 dumps equalled the imported files. |
| D86 | held | Three cameras at `min_budget`, with one seed. The lowest share was 99.72%, and the recount matched. |
| D87 | held in part | A member, a tower, a collector and a host moved in a run that began with nine hosts of ten. The four commands were left out. |
| D122 | held | No safety rule failed in 16 runs with reckless faults, one of them with a forced crowd. |
| D123 | held | Under `--force`, each of four groups missed 72.5%. `--fit` took 74,000 and 73,000 phones at spreads of 500 and 950 ms. |
| D124 | held | With the operator and both towers dead, 1,200 decodes were `in_doubt`. One tower's return settled all. |
| D125 | held | 36 hosts got SIGTERM, and ended within 3.5 s with nothing unreported. The two that stayed away were `gone`. |
| D126 | held | Two lone losses left 4 s in doubt each. Today's manual says about 7 s, and more if others fail. Beside other losses it was 11 s. |
