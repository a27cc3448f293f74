# Promises

Every checkable promise of the brief (B) and of the documents (D), for release 0.6.0 at c1d3c1c7.
Numbers are stable: add rows, never renumber. D81 to D87 are those of `journal/checks/promise-check-0.6.md`. D88 and later are new.

**The check.** Give each node its own process (`tests/promises`). Use a budget within 2% of the smallest, varying sizes,
uneven groups and new seeds. Try both half and all of the crowd that `run` accepts. Strike every role, in overlapping pairs and triples.
Record what towers send, members store and collectors acknowledge. Compare `export` with `simulate` and with the log of faults.
*Equal* means equal to `simulate`, phone by phone. Keep a failing run's seed; never rerun it until it passes.

Places are pages of `docs/` or `docs/internals/`, or else README, CHANGELOG (0.6.0), a header of `include/layercast/`, or the systemd unit.

## The brief, at its own strength

B1 to B12 hold while hosts crash, pause, restart or are cut off. B13 to B19 come from the brief's setting.
A limit in the documents does not weaken them.

| # | Promise | Check |
|---|---|---|
| B1 | A reported layer and all below it are bit-identical to the source. | `explain --dump` against real files; no layer above `simulate`'s |
| B2 | A decode that fails verification is failed, never delivered. | Set `corrupt`; compare bytes |
| B3 | A plan is durably committed before its first packet. | Tap towers; cut the store's power; every aired plan is stored |
| B4 | After a failover the encoder continues under the same plan. | Kill a tower mid-segment, with a rival |
| B5 | No segment ever has two plans. | Compare digests aired, stored and fetched, after wipes and rewinds |
| B6 | Over a run, each group reaches its target in at least 99% of the segments it was present for. | Recount the export; faults on hosts must not push it below |
| B7 | A crashed receiver affects only itself. | All other phones are equal |
| B8 | A crashed receiver resumes within 2 segments. | Time from its restart to its first equal outcome |
| B9 | A segment decoded after its deadline is missed, never on time. | Stop receivers across deadlines |
| B10 | An acknowledged outcome survives crashes. | Cut power; find each acknowledged batch, unchanged, in the export |
| B11 | Reports are never lost. | One row for each phone and segment in which its host ran |
| B12 | Reports are never duplicated. | No row twice; totals equal the rows |
| B13 | No phone talks back, and each segment has a fixed budget. | Count tapped slots; cut reporting and see the same broadcast |
| B14 | Bursts at the same mean loss make no group fall silently. | Simulate at `min_budget` |
| B15 | 40,000 phones decode in real time, with no copy for each. | `make run`: its `--fit` takes all 40,000, and nothing is `missed` |
| B16 | Up to 1,000 small machines carry about 40 receiver processes each. | Needs the machines |
| B17 | Each phone gets the best quality that its own loss allows, with four layers of 300 kbit/s to 4 Mbit/s and losses of 1% to 40%. | Kestrel Arena: `explain` shows no decodable layer left unreported |
| B18 | Each layer has its own random linear code, and any receiver with enough independent packets recovers it. | Compare `rank` and `verified` in `explain` |
| B19 | The system itself is written in C++. | Read `src/`; list what the package runs |

## The cluster

| # | Promise | Where | Check |
|---|---|---|---|
| D1 | Both towers send the same bytes. | promises | Hash each tapped slot |
| D2 | The death or pause of a relay, one tower, one member or a collector changes no other phone. | promises | Untouched phones are equal |
| D3 | Losing all hosts that read straight from the towers costs other hosts nothing. | promises | Kill or pause hosts 1 to 8 |
| D4 | A host's cut, or a pause of both towers, of up to 1.2 s changes no outcome at all. | promises | All equal, also with `--fit` and 40 receivers to a core |
| D5 | A phone is absent only for a fault of its own receiver or host. | promises | Match each absence with the log |
| D6 | An absence covers only what its fault cost, and hides no earlier miss or slow resumption. | promises, CHANGELOG | Add faults to a `broken` run; it is never `kept` |
| D7 | A host that is down, or paused or cut off for 1.5 s or more, is excused for the packets that it would otherwise have had. | results, absence | Its phones do not count against the share |
| D8 | Overload, failed relays and silent towers count under their own cause, never as radio loss or a pause. | promises, absence | Check the cause of each unequal outcome |
| D9 | No phone has more time to decode than a real one, and lost air time is never made up. | promises | Read the rings; tap a woken tower |
| D10 | On air, a run needs neither the operator nor its disk, except to strike faults. | promises, cluster | Kill and wipe it; fetch |
| D11 | A gap that nothing accounts for is unreported, and the verdict `incomplete`. | promises, results | Lose a host's reports; they are not `down` or `gone` |
| D12 | A host's own disk proves its gap `down`. | cluster | A plain crash leaves nothing unreported |
| D13 | The verdict's counts, word and exit status follow from the outcomes, by the first row of its table that applies. | results | Recount the export |
| D14 | A host or receiver that takes over 2 segments to resume makes the verdict `broken`. | results | Compare `slowest_resume` with B8 |
| D15 | One kill makes a receiver's phones absent from at most two segments, and a host's from four of 1 s beside its time down. | promises | Count them |
| D16 | A receiver, host or supervisor that dies by its own fault is `failed`, not absent, also under `--once`. | results, absence, CHANGELOG | Send SIGABRT |
| D17 | A host never kills a slow or stopped receiver before the run is over. | nodes | Stop one; same process afterwards |
| D18 | An acknowledged report is on two collectors' disks, and later on three. | promises, nodes | Read their disks |
| D19 | A collector catches up before it answers, and waits 3 s for a peer that is out of reach. | cluster | Wipe, rewind, fetch |
| D20 | A collector with a full disk acknowledges nothing, but still serves what it has. | cluster | Fill it, and fetch |
| D21 | A host with a full or hanging disk reports from memory. What a crash then takes is unreported or `in_doubt`. | cluster, promises | Nothing is unreported while it lives |
| D22 | A damaged database is set aside as `FILE.damaged-ID`. The node keeps every whole record and gets the rest. | cluster | Flip bits, also in headers and labels |
| D23 | Any node restarts with the same command on its own, an old or an empty disk. | cluster | It serves again |
| D24 | The store is back within 4 s of losing one member, and within 15 s after all return, however many plans it has. | promises, CHANGELOG | Poll it |
| D25 | Promise 3 holds with one tower on air, no store outage longer than `plan_ahead`, and enough CPU. | promises | All equal |
| D26 | A restarted tower airs the plans on its disk while the store is down. | cluster | Tap it |
| D27 | A tower that is behind skips ahead, and `run` says within a second when no tower sends a slot. | nodes, commands | Stop both towers; read the output |
| D28 | No node ends by itself. | promises | Watch exits, also on full disks |
| D29 | Loss up to 18%, delay, repeats, reordering or blocked UDP change no outcome, within the page's limits. | promises | The lab's bad network, with a host's restart |
| D30 | Every link refuses whoever lacks the keys, but for the live page and metrics on loopback. Forged or replayed datagrams change nothing. | promises, cluster | The lab's strangers |
| D31 | A node takes each message only from the roles that may send it, and no machine's name opens the store. | cluster, CHANGELOG | Use a host's keys on a test cluster |
| D32 | Nodes start in any order, and serve run after run. | cluster | Two runs on one cluster |
| D33 | The cluster keeps all of a run until it is fetched. | cluster | Fetch into a new directory: same export |
| D34 | `run` ends as soon as all reports are in, and waits at most `--wait` for them after the last deadline. | promises, commands | Time it |
| D35 | A fault is charged only with harm that it can do, on hosts that it can reach. The rest is unexplained. | results | Compare `events` with the export |
| D36 | A written-off outcome is present and not reached. | results | `report --write-off` |
| D37 | The machines' clocks need not agree. | cluster, nodes | Needs separate machines |
| D38 | Runs and data directories of all earlier releases open whole and keep their verdicts. Versions do not mix. | cluster, results, CHANGELOG | Open stored runs of 0.2.0 to 0.5.0 |
| D39 | A local `run` refuses a crowd that the machine cannot carry, and names one that fits. `--fit` takes that, and `--force` all. | commands | An accepted calm run misses nothing |
| D40 | The spread leaves a margin of at least 50 ms, or a quarter of a deadline under 200 ms. The planner leaves up to a quarter for heavy decoding. | model, scenario | Faults with `spread_ms = 950`; 951 is refused |

## Planner, files, library and commands

| # | Promise | Where | Check |
|---|---|---|---|
| D41 | At `min_budget`, each worst phone keeps `plan_for` in every segment. A smaller budget is refused, but for `--best-effort` or your own `packets`. | model, commands | Simulate there; expect status 3 below, and nothing written |
| D42 | `exact` is exact, and the truth is no worse than a `bound`, by proof or with 99.9% confidence. `risk` estimates a break by bad luck. | model | Simulate many seeds |
| D43 | Plans and outcomes do not depend on CPU, kernel or threads. | model, commands | Vary `LAYERCAST_KERNEL` and threads |
| D44 | A shed target is announced, and counts as a miss. | model | Plan a match with `shed_peaks` |
| D45 | Each `would_fit` is certified and enough by itself. The report's advice has a risk of at most 1%, or the page gives the risk and the groups left out. | model, json, results | Apply it |
| D46 | Channels lose what their formulas say. | scenario, model | Measure with `explain` |
| D47 | A trace or table with two readings is refused, with the line and the key that settles it. | traces | Files with known contents |
| D48 | Bad input gives status 2, and input past a limit is refused before any work. | commands, scenario | Malformed scenarios |
| D49 | Exit statuses and `--json` are as listed. Standard output has only results, and a failure prints `error` and `exit_status`. | commands, json | Provoke each |
| D50 | Damage to a stored run never changes a verdict silently, a fetch mends outcomes, and no verdict rests on `log.json`. | results | Flip bits; truncate; remove the log |
| D51 | An `--out` that holds a run is left untouched. | commands | Run twice |
| D52 | `explain` replays the recorded outcome, unless the phone was late, down or paused, or its process failed. | commands | Sample a struck run, also `cut_off`, `feed` and `in_doubt` |
| D53 | The library gives true bytes, at most once and in order, as soon as they are determined within the window. | library, decoder.h | Any datagrams, any order |
| D54 | An unsigned datagram changes only a count, and costs at most one signature check. Memory is bounded. | library, decoder.h | Give a decoder forgeries |
| D55 | The report is one file that opens offline, and shows the verdict's figures. | results | Compare with `--json` |

## More of the cluster and its results

| # | Promise | Where | Check |
|---|---|---|---|
| D56 | A tower sends nothing that its disk lacks. It stays off air for a segment whose file differs, or for which the store has another plan. | nodes, cluster | Change a file on one tower; wipe all ledgers with a rival |
| D57 | A commit is on two ledgers, and soon on the third. Disagreement is settled by generation, then by two of three. Earlier runs commit nothing. An operator may have 100 kbit/s. | nodes | Read the ledgers; bring back old disks; throttle the operator |
| D58 | A newer format is refused and left alone. A collector refuses a damaged, foreign or differing report. | promises, results | Raise the format; flip bits |
| D59 | Reports stay until a run and four later ones are whole. Over 5,000 unfetched plans make `run` exit 4 and name the runs. A host erases a run only when three collectors hold it. | cluster, nodes | Six runs in a row; `report --list` and `--run` |
| D60 | SIGINT, SIGTERM or SIGHUP ends `run` as `incomplete`, and a local one leaves no process. A full disk gives status 4. Plans over 2 GB are refused. | commands, promises, cluster | Provoke each; compare `nodes.json` with the processes |
| D61 | A supervisor restarts its node whenever it dies, and ends on those signals. A node uses at most five ports, and one on loopback listens there alone. Faults strike as written. | commands, cluster, scenario | Kill nodes; list their sockets; compare `events` |
| D62 | The bounds on run time hold however the delay is split, and whoever is paused. A block's clock never goes back, is never behind, and is at most 0.5 s ahead. | nodes | Read the rings under delays, pauses and restarts |
| D63 | A tower feeds at most 16 hosts. A parent never waits for a child. A missing slot holds back only its block. Links fall back to TCP. A late host can still report. | nodes | Count streams; stop a child; block UDP; return late |
| D64 | A run in which nothing fails or is late is equal. Receivers die with their host. One of a single phone takes under 1 MB for Kestrel Arena. | commands, nodes, cluster | Vary the layout; read its memory |
| D65 | Shares are never rounded up. The first line tells of over a tenth absent, and of segments with nobody present. Of two reports, present wins, then the lower layer. Late reports count. | results, promises | Build each case; recount |
| D66 | The 95% interval holds the mean over all seeds. `predicted` is the expected share. Viewer figures and costs follow from the outcomes. The four times are good to 1 ms or 2%. | results, json | Many seeds, with events; recount |
| D67 | A run can be read later, anywhere and read-only. `export` is ordered, guards formulas, and exits 2 for no or lost rows. `--dump` removes stale layers. `report`'s memory grows only with the phones. | results, commands | Copy a run; damage it; dump twice; measure two lengths |

## More of the planner, the library and the package

| # | Promise | Where | Check |
|---|---|---|---|
| D68 | From `peak_budget` on, no target is shed. With `shed_peaks`, a larger budget sheds fewer, and the promise holds for a group that is present for half the run. | model | Sweep the budget; recount the worst half |
| D69 | `protect = "group"` keeps each share at a risk of 1e-4, in no more slots than the default. `coverage` plans and judges only that best share. | scenario | Simulate each at its smallest budget |
| D70 | Every budget above `min_budget` is accepted, but where a trace or alternating losses fall in step; `plan` then names the next. It is found to the slot, or 0.25%. Free modes or a faster code never raise it. | model | Sweep budgets, seeds and crowds; fix each mode and scheme |
| D71 | A headroom always keeps `promise`, and the share falls to it there. `limiting_group`, `air_kbps`, `min_budget_at_promise` and `cheaper_decoding` are as defined. | commands, json, CHANGELOG | `simulate --freeze --set` at each figure |
| D72 | `--best-effort` gives up the margin, then peaks, then sends what fits. Your own `packets` are run as given. `--freeze` and `--assume-independent` change only what the planner is told. | model, commands | Sweep below `min_budget` |
| D73 | `sweep` exits 0 for infeasible or broken points. Its columns are those of `plan` and `simulate`, at any `--threads`. `belief` says when the planner was not told all. | commands, json | Compare points with single commands |
| D74 | `fit`'s model can be pasted, covers every spot's worst segments, and asks for more than the replay. The recipes for tshark, ping and iperf3 give true traces. | commands, traces | Plan with the model, and simulate on the trace |
| D75 | Keys have their listed defaults, and input up to each limit is taken. `--set` changes or removes any key. `--phones N` gives exactly N. Every assumption is a `note:`. | scenario, commands | Try each key and limit |
| D76 | Packets have the listed header and checksum, and damaged or foreign ones are dropped. Full rank always decodes. `corrupt = c` fails a layer with 1 - (1 - c)^K. Phones share no solution or hash. | coding, model | Decode tapped packets with other code; count `failed` |
| D77 | The library's datagrams depend only on scenario, key, segment and layers, on x86-64 and aarch64. Unforeseen sizes keep the promises, throw, or are shed with `kShed`. Exceptions, threads and counts are as listed. | library, headers | Two senders; odd sizes; each exception |
| D78 | The report says who fell short and why. The live page shows a fault within about 2 s, nothing green before the verdict, and answers only on loopback. The sweep page plots any column. No script sets HTML. | results, commands, architecture | Open them in Chromium, with markup in names |
| D79 | On Debian 12 or 13, `make run`, `test`, `install` and `deb` install what they lack, and work. `find_package(Layercast 0.6)` needs only C++20. The core builds alone, and uses no socket or clock. | README, library | A fresh machine; run each |
| D80 | The quoted budgets hold on every machine, such as 965 slots for Kestrel Arena. The quoted speeds hold on like hardware. The judge catches every planted bug. | README, figures, testing | `plan`; the timing loop; `check planted` |

## New in 0.6: the developers' rows

| # | Promise | Where | Check |
|---|---|---|---|
| D81 | A layer counts only within the margin of its cohort's start, and before the deadline. | nodes | Stop a receiver mid-cohort; read `latency_ms` |
| D82 | A host of a pool needs no address. One that is lost for good is usually proved `gone`, with no step by hand. | commands, cluster | Destroy hosts, relays among them |
| D83 | On a cluster, `run` refuses too large a crowd, and names one that fits. | cluster, CHANGELOG | Run all of the named crowd: accepted, nothing `missed` |
| D84 | SINR seats, an LTE carrier and a capped video keep the share at the smallest budget. | model | Simulate there, with many seeds |
| D85 | An imported rendition arrives bit for bit. | promises, commands | Compare `--dump` with `files/` |
| D86 | Streams have one plan, a phone that moves counts in its new group, and a planned event keeps the share. | streams | Recount the export at `min_budget` |
| D87 | Any node can move during a run, and `run` starts without a tenth of the hosts. `status`, `stop`, `ladder` and `watch` do as listed. | cluster, commands | See D111, D114, D130, D134, D136 and D137 |

## SINR, carriers and the code

| # | Promise | Where | Check |
|---|---|---|---|
| D88 | Without fading, a mode loses 10% at its threshold, and 90% at 0.52 dB below. | model | Count losses in `explain` |
| D89 | With fading, loss and fade length follow Rice's formulas, up to 10 Hz. A robust mode's fades lie within a faster one's. | model | Compare `explain` with the formulas |
| D90 | Plans ask for more packets than true fading needs, and allow for packets in step with the Doppler period. In trials up to 0.72% failed where 0.5% was planned. | model | Play `schedule` through other Rice fading |
| D91 | With `drift_db`, `plan_for` holds as the mean over the drift. | scenario | Simulate the worst seat |
| D92 | An LTE carrier gives the budget, the blocks of TS 36.213 less all headers, and the listed thresholds plus `margin_db`. | model, scenario | Compare each MHz and MCS with the tables |
| D93 | `mhz` is the budget's share of the carrier. A budget above the carrier is refused, and offered subframes or MHz fit. | scenario, json, CHANGELOG | Recompute; apply each offer |
| D94 | `plan --seats` gives each seat's layer, as an estimate, and replaces no file but its own. | commands | Compare with a simulation; name an input file |
| D95 | Fixed bearers keep each layer in one mode for the run. | scenario | `plan --segment` over varying sizes |
| D96 | `air` puts all slots in its window, and a period that does not divide the segment is refused with an offer. | scenario, CHANGELOG | Read `offsets`; apply the offer |
| D97 | Losses depend only on seed, phone and time, whatever the plan, spread, deadline or further event. | model | Compare `explain` between scenarios |
| D98 | On any channel, the shuffled code fails with K + x packets at most as often as its formula says. | coding | Count `rank` causes by x, also on periodic traces |
| D99 | A layer stays dense where the faster code would raise the smallest budget or the risk, or cost over 0.25% of the bitrate. | model | Compare with `scheme = "systematic"` |
| D100 | A plan spends the whole budget, up to eight times the need or 4,096. Spare slots lower the risk to 1e-4 and never raise it. | commands, model, CHANGELOG | Add up packets; sweep the budget |
| D101 | `--compare` gives each rival's smallest budget and true figures, with `block-fec`, unicast's break-even and simulcast's overhead. | model, json | Write each rival as a scenario |

## Streams, moves, events and video

| # | Promise | Where | Check |
|---|---|---|---|
| D102 | A phone decodes only its own stream, with layers counted from that base, and each group has a row for each stream. | streams | Streams with `files`; `--dump`; `export` |
| D103 | `min_budget_alone`, `separate_budgets`, `sharing_saves` and `air_share` are true, and copies of one stream save nothing. | streams | Plan each stream alone |
| D104 | A move takes its share of a group's own phones, for the segments that begin during it. Moves at one time take different phones. | streams | Count rows by segment in `export` |
| D105 | A move costs no slots, a visitor still gets `plan_for`, and a stall across a move counts once. | streams | Plan with and without; recount |
| D106 | A planned event's segments keep the promises at `min_budget`, and it costs bitrate only while it lasts. | streams | Recount inside and outside it |
| D107 | An event covers every segment that may have a packet on air during it. The planner never sees an unplanned one. | results, model | Compare plans and `channel_events` |
| D108 | The listed combinations and limits of streams, moves, events, renditions and caps are enforced. | streams, scenario | Each gives status 2; the library throws |
| D109 | With `capped`, a segment over the cap is scaled down alike and certified. `keep_bytes` is kept, and every output says what was cut. | model, scenario, CHANGELOG | Add up bytes; read `trimmed` |
| D110 | A video that fits stays whole under `capped`, unless its risk is high. | model | Plan at `peak_budget` |
| D111 | `ladder` gives the highest bitrates that keep `plan_for`, and x264 and x265 keep to its options. | commands | Plan it, and 1% more; encode, import and plan |
| D112 | `import` cuts MP4 or WebM without encoding again, into up to four AV1 layers or into renditions, and replaces nothing. | commands | Compare frames; import twice |
| D113 | `import` refuses a file without closed, aligned key frames, and gives an `ffmpeg` command that mends it. | commands | Run that command, and import again |
| D114 | `watch` writes what a phone played as H.264, black where it had nothing or was absent. | commands | Compare frames with `export` |
| D115 | A dumped rendition plays as it is, and so does `playN.obu` for AV1 layers. | commands | Decode with ffmpeg |
| D116 | With renditions, a phone plays the highest that it verifies. The target rendition alone keeps the promise. | model | `explain`; simulate at `min_budget` |
| D117 | `[player]` changes viewer figures and never an outcome. It steps down at once, and up only at a key frame after the hold. | scenario, commands | `report --set player...`; recount |
| D118 | A trace is replayed by its own times, outages keep their length, and the plan holds for the worst spot and start. | traces, model, CHANGELOG | Known outages; try every offset |
| D119 | `advise` finishes the report's search, which gets 20 to 120 s of CPU, and its `settings` mend the run. | commands, results | Apply them |
| D120 | The library's `cut_to_fit` gives sizes that `encode` accepts, `layers_sent` is true, and the encoder wipes its key. | library, headers | Random sizes; decode what is sent |
| D121 | A library receiver needs no scenario and may join at any time. The multicast example writes only whole files. | library | Join late, with loss, on loopback |

## Cohorts, lost hosts and operating a cluster

| # | Promise | Where | Check |
|---|---|---|---|
| D122 | Promises 1, 2 and 4 hold under any load, however many nodes fail or lose their disks. | promises | B1 to B5 and B9 to B12, with `--force` and reckless faults |
| D123 | Overload favours no group, and a long spread no longer shrinks the crowd that a machine carries. | nodes, CHANGELOG | `--force`: misses by group; `--fit` at two spreads |
| D124 | A decode counts only once other nodes confirm the host's clock, and is `in_doubt` until then. | promises, nodes | End with both towers dead; start one; fetch |
| D125 | A host that gets SIGTERM delivers its reports, and its phones are `gone`. | cluster, absence | Nothing unreported or in doubt |
| D126 | A host that is lost without notice leaves 5 to 8 s in doubt, if nothing else fails. | promises | Count the segments |
| D127 | A host that only hangs is not `gone`, and one that crashes and cannot start again is `failed`. | absence, CHANGELOG | Stop or abort it for good |
| D128 | A `gone` host that returns with its disk replaces the others' proof with its own account. A fetch settles doubt if evidence has come. | results | Bring it back; fetch |
| D129 | A zone that is cut off with one or two collectors has `cut_off` phones. With all three it is `in_doubt`, and not `broken`. | CHANGELOG | Cut zones in the lab |
| D130 | `run` starts without one member, one tower, one collector and a tenth of the hosts, after 5 s. It names whom it waits for, and obeys `--min-hosts`. | cluster, commands | Leave all of them out; read `hosts_left_out` |
| D131 | Phones are dealt by what each machine can carry, and stay there. None counts as faster than the slowest tenth of its kind. Locally, P sits on host P mod N + 1. | cluster, commands | Unequal hosts; `export --hosts` |
| D132 | Without `--force`, `run` refuses slow planning or commits, a phone over four fifths of the margin, receivers that cannot restart in time, and over nine hosts to a core. | cluster | Try each edge; what is accepted keeps time |
| D133 | A pool's host takes the first five free ports. Nodes work within the listed memory, disk, `ulimit -v` and open files. | cluster | Many hosts on one machine; exact limits |
| D134 | Any node can be replaced at a new address during a run, with its old keys and no other node restarted. | cluster, CHANGELOG | Move each role; other phones are equal |
| D135 | A node or command starts if one member or collector is where its `cluster.toml` says. | cluster | Move five of the six |
| D136 | `status` shows the run and every node, what is wrong first, within 5 s unless first answers still come. It exits 0 if a run could start, else 4. | commands | Break nodes; compare with `run` |
| D137 | `stop` takes the run off air and lifts its faults. The run is `incomplete`, and can be fetched. | commands | Stop during a fault; tap towers |
| D138 | Ctrl-C leaves a cluster's run on air, with no further faults. A new run ends it, and it has no rows for segments that never aired. | cluster, CHANGELOG | Interrupt; replace; fetch |
| D139 | A run that cannot start exits 4, and the old one stays on air. A run whose fault was lifted is never `kept`. | cluster, results | Start a bad run over a struck one |
| D140 | One tower or member with a full disk, or one tower without the video, does not stop the start. | CHANGELOG | Try each |
| D141 | The first line counts faults and events that were not tried or seen through, and such a `kept` is amber. | results, CHANGELOG | Put a fault after the end |
| D142 | A group that is never present, or has nobody within `coverage`, is `incomplete`. One with `target_layer = 0` has no share in any output. | results, CHANGELOG | Tiny groups; read every output |
| D143 | A fetch waits 30 s, or 5 for a stopped or replaced run. On a full disk it exits 4, and the directory stays readable. | commands, CHANGELOG | Time it; fill the disk |
| D144 | Nodes upgrade on the same directories and keys. An older release then refuses the directory and leaves it alone. New keys with the old `id` keep the data. | cluster | Upgrade 0.4.0 and 0.5.0 with an unfetched run; go back |
| D145 | Each row of the upgrade tables gives a step that works. | CHANGELOG | Try inputs of 0.5.0 |
| D146 | A node that is restored by the `tar` recipe catches up. Backups survive the loss of all three members or collectors, and prove no false gap. | cluster, CHANGELOG | Restore one, three and all; fetch; run again |
| D147 | Every metric has help. `layercast_ready` is 1 while a node could serve a run, and the towers' two counters count lost air time. | cluster | The `curl` recipes, under faults |
| D148 | Callers without keys get at most a quarter of a node's open files, and the metrics port holds 64 connections. | cluster | The lab's strangers |

## The package and the manual

| # | Promise | Where | Check |
|---|---|---|---|
| D149 | The package and `make install` give the program, the library, the examples and the unit. The package carries etcd. | README, guide, library, nodes | Install; remove the checkout; rehearse |
| D150 | `layercast@NAME` reads `/etc/layercast`, keeps data in `/var/lib/layercast/NAME`, and gets only its own keys. `man layercast` exists. | cluster, unit | Start each role under systemd |
| D151 | The unit restarts a node after 1 s, but not after status 2. Stopping it ends the receivers too. | unit | Kill it; spoil its input; stop it |
| D152 | Every `console` block of the manual prints its lines, every example works, and every command takes `--help`. | guide, testing, commands | Run each, from an installed copy too |
| D153 | `make test` passes on 2 cores and `make test-faults` on 8, with no retry. | testing | Run them |
| D154 | The known issues are all the open bugs, each has a failing test, and the README repeats those that give a wrong answer. | known-issues, README, testing | Compare with the journal; try each way round |
