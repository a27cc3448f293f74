# The operator's tools

Commit 1033be44. The tester is a model.

Each node was a process of the unchanged program, in a private network namespace, on four shared cores. Node disks were tmpfs, so no power loss was tried.
Most runs had 24 phones, a roomy budget and a new seed. *Equal* means that `export` equals `simulate`, row by row.
All five releases were built from their commits. Those before 0.6.0 were built with `-O1`. No stored fixture was used.

Totals: about 100 runs in real time, and some hundreds of faults on nodes. Neither was counted exactly. 300 stored runs were damaged.
116 exports with 28,370 rows were compared with `simulate`, some of them repeated fetches. One more had 450,000 rows.

| Row | Result | What was run and seen |
|---|---|---|
| D19 | held | Two collectors were wiped, then rewound, with the hosts stopped. An immediate fetch was equal both times. With a peer away, one was ready after 3.3 s. |
| D20 | held | With all three full, each host had 13 reports unacknowledged. An older run was served, also after a restart. With room again, the run was equal. In another try, all reports were acknowledged on full disks, and could be fetched after a kill. |
| D21 | held | Three full hosts gave an equal run. So did one whose writes hung, through a preloaded library. A full host that was killed while the collectors were down left 3 segments `in_doubt`. |
| D22 | held | 18 rounds flipped bits in the databases of five or six nodes, 6 of them in headers. Files were set aside, and every fetch was unchanged. Nodes also came back from 43 flipped or emptied single files. |
| D30 | held | Each role's ports refused no keys and another cluster's keys. 432 replayed and 432 altered datagrams left the run equal. |
| D31 | held in part | Five roles' keys tried 16 pairs of node and service, and etcd's ports. Only the operator got status, faults and stop. Hosts, towers and collectors got nothing from etcd. Left out: single messages within a link, and machines named like nodes. |
| D32 | held | 11 nodes started in a random order, and served 7 equal runs. |
| D33 | held | 6 fetches into new directories gave the same exports. An unfetched run was equal after 6 later ones. |
| D38 | held in part | Each of the five releases made 3 cluster runs with faults, and one write-off. Verdicts and exports stayed. So did those of 59 simulations with 42,480 rows, and 214 replays agreed. Some examples were skipped as slow or refused. A host of each old version was refused. The exception is V311, for dropped plans. |
| D50 | held | Of 300 flips, cuts and removals, 100 changed nothing and 200 were reported. A fetch mended all 155 damaged databases. 34 damaged logs changed no verdict. |
| D51 | held | Five commands on a used directory exited 2, and changed no byte. |
| D58 | broken (V312) | An earlier release judges a directory that today's fetch added to. Each role refused a newer database, and left that file alone. A ledger with a raised number but the same tables is salvaged as damaged. Foreign directories were refused. Left out: sending bad reports to a collector. |
| D59 | broken (V311) | Dropped plans of 0.5.0 are not made again. The rest held. A run expired after exactly four later ones. 5,200 unfetched plans gave status 4 and the run's id. Hosts kept a run that only two collectors held, and refilled three wiped ones. |
| D60 | held | Each of the three signals gave `incomplete`, and left none of 16 processes. A full disk gave status 4. Plans of 38.8 GB were refused. One larger scenario gave no answer in 120 s on busy cores. |
| D61 | held | 33 deaths of nodes were each followed by a start within 0.3 s. All 11 supervisors ended on each signal. Nodes listened on 3 or 5 ports of their own address. Faults on hosts showed in the exports. Their exact times were not compared. |
| D127 | held | A hung host was unreported, and not `gone`. One that was aborted at every start was `failed`. |
| D128 | held | A returning host turned `gone` and `in_doubt` into `down`. An untold crash turned `kept` into `broken`, twice. |
| D129 | held | Two hosts were cut off with one, two and three collectors. They were `cut_off`, `cut_off` and `in_doubt`. No run was `broken`. |
| D130 | held | A run without a member, a tower, a collector and one of ten hosts named them, and was equal. `--min-hosts` 8 and 10 were obeyed. A new store's first start needs all three members, which only the internals say. |
| D131 | held in part | Hosts of one and two cores got 14,400 and 30,600 phones, and none moved. Five local hosts followed P mod N + 1. Left out: the slowest tenth. |
| D132 | held in part | Six refusals gave status 4: commits, encoding, a slow phone, receivers, restarts, and 12 hosts to a core. The advised 45,000 phones gave 450,000 equal rows. Another run missed 534 outcomes while other tests overloaded its cores, and none in two calmer tries. Left out: slow planning, and the exact edges. |
| D133 | held in part | Nine hosts of a pool took consecutive blocks of five ports. A run was equal under the exact limits on open files, and 2 GiB of address space for members. Left out: exact memory and disk. |
| D134 | held | Eight nodes of all roles moved in one run, four onto empty disks. Only the moved host's phones differed, in 3 segments. |
| D135 | held | With five of the six moved, an empty host, `status`, `run` and a fetch worked. |
| D136 | broken (V310) | `status` exits 0 while the operator cannot reach etcd. It agreed with `run` on nodes that were away or paused, and took about 3 s at most. A hanging disk takes up to 13 s to show, and once `status` exited 0 in that time. |
| D137 | held, but for V310 | Two stops lifted five faults. The runs were `incomplete`, and a fetch of one was the same. In the other, the towers' counters stood still. The towers were not tapped. |
| D138 | held | After Ctrl-C the run stayed on air, and its fault never struck. A new run ended it, with 13 equal segments and no later rows. |
| D139 | held in part | Seven refused runs exited 4, and left the old one on air. `stop` gave the reason for lifted faults. Left out: lifting by a new run, since none of the three tries lifted a fault. |
| D140 | held | A full tower, a full member, both with a full collector, and a tower without the video gave 4 equal runs. |
| D141 | held in part | The first line counted a late fault and event, also after a fetch and without the log. Left out: the colour, since the browser refused to run as root. |
| D142 | held in part | A group that was never present, and one with nobody in coverage, were `incomplete`. Target 0 had no share in `plan`, `report`, their JSON or a sweep. Left out: the page. |
| D143 | held | Fetches waited 30.3 s, and 5.4 s for a stopped run. Eight small disks gave status 4. The four that held a run gave a verdict. All eight were whole after a fetch with room. |
| D144 | held | Each of the five releases was upgraded with an unfetched run, which matched its own release's fetch. All 55 old nodes then exited 2, and changed no byte. New keys kept the data. Killed nodes, absent hosts and old backups of 0.5.0 and 0.6.0 worked too. |
| D145 | broken (V313) | About 20 rows on tables, traces and JSON were tried with 0.5.0 or 0.6.0 and today's program. One step is not enough. A few inputs did not provoke their row. For `ladder`, the step worked only with a lower budget too. Left out: the library, video and most rows of earlier releases. |
| D146 | held | Three nodes were restored during an equal run. Then all collectors, all members, both, and every node were restored. Two earlier runs were unchanged each time, and the next run was equal. |
| D147 | held | `curl` got help for every metric of 10 nodes. `layercast_ready` followed full and hanging disks. The towers counted 485 and 519 late slots for 4 segments of 120 off air. The counter of unplanned slots was not provoked. |
| D148 | broken (V310) | etcd's client port held about 870 silent connections under a limit of 1,024. The ports for links held exactly a quarter, and the metrics port 64. |
