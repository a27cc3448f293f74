# The list of promises

The rows of [the last check of 0.5](../final-check-0.5.md), as a model listed them before this release's fixes. B marks a promise of the project's brief, and D one of its documents
as they then were. *Equal* means equal to `simulate`, phone by phone. These numbers are not those of bugs.

| # | Promise |
|---|---|
| B1 | A reported layer and all below it are bit-identical to the source. |
| B2 | A decode that fails verification is failed, never delivered. |
| B3 | A plan is durably committed before its first packet. |
| B4 | After a failover the encoder continues under the same plan. |
| B5 | No segment ever has two plans. |
| B6 | Over a run, each group reaches its target in at least 99% of the segments it was present for. |
| B7 | A crashed receiver affects only itself. |
| B8 | A crashed receiver resumes within 2 segments. |
| B9 | A segment decoded after its deadline is missed, never on time. |
| B10 | An acknowledged outcome survives crashes. |
| B11 | Reports are never lost. |
| B12 | Reports are never duplicated. |
| B13 | No phone talks back, and each segment has a fixed budget. |
| B14 | Bursts at the same mean loss make no group fall silently. |
| B15 | 40,000 phones decode in real time, with no copy for each. |
| B16 | Up to 1,000 small machines carry about 40 receiver processes each. |
| D1 | Both towers send the same bytes. |
| D2 | The death or pause of a relay, one tower, one member or a collector changes no other phone. |
| D3 | Losing the whole first tier costs other hosts nothing. |
| D4 | A host's cut, or a pause of both towers, of up to 1.2 s changes nothing. |
| D5 | A phone is absent only for a fault of its own receiver or host. |
| D6 | An absence covers only what its fault cost. |
| D7 | A host that is down, or paused or cut off for 1.5 s or more, is absent if it would otherwise have had the block. A cut also needs a collector that answered a tower and not the host. |
| D8 | Overload, failed relays and silent towers count under their own cause, never as radio loss. |
| D9 | No phone sees a slot early, and lost air time is never made up. |
| D10 | On air, a run needs neither the operator nor its disk. |
| D11 | An unexplained gap is `unreported`, and the verdict `incomplete`. |
| D12 | A host's own disk proves its gap `down`. |
| D13 | The verdict's counts, word and exit status follow from the outcomes. |
| D14 | A receiver that takes over 2 segments to resume makes the verdict `broken`. |
| D15 | One kill makes a receiver's phones absent from at most two segments. |
| D16 | A receiver or host that dies by its own fault is `failed`, not absent. A host under `--once` needs `--after-failure` for that. |
| D17 | A host never kills a slow or stopped receiver before the run is over. |
| D18 | An acknowledged report is on two collectors' disks, and later on three. |
| D19 | A collector catches up from an old or empty disk before it answers the operator. It waits 3 s for a peer that is out of reach. |
| D20 | A collector with a full disk acknowledges nothing, still serves what it has, and catches up later. |
| D21 | A host with a full or hanging disk reports from memory. What has not left when it dies is `unreported`. |
| D22 | A damaged database or ledger is set aside, and the node goes on. |
| D23 | Any node restarts on its own, an old or an empty disk, with no operator. |
| D24 | The store is back within 4 s of losing one member, and within 15 s after all return. |
| D25 | Promise 3 holds with one tower on air, no store outage longer than `plan_ahead` segments, and enough CPU. |
| D26 | A restarted tower airs the plans on its disk while the store is down. |
| D27 | A tower that is behind skips ahead. `run` says within a second of its air time when no tower sends a slot. |
| D28 | No node ends by itself while its disk has room. |
| D29 | Loss up to 18%, delay, repeats or reordering change no outcome. Nor does blocked UDP, on a clean network. |
| D30 | Every link refuses whoever lacks the keys, but for the metrics of a node at a loopback address. Forged or replayed datagrams change nothing. |
| D31 | A node takes each message only from the roles that may send it. |
| D32 | Nodes start in any order, and serve run after run. |
| D33 | The cluster keeps all of a run until it is collected. |
| D34 | `run` ends as soon as all reports are in, and waits at most `--wait` for them after the last deadline. |
| D35 | A fault is charged only with harm that it can do. |
| D36 | A written-off outcome is present and not reached. |
| D37 | Wall clocks need not agree. |
| D38 | Upgrades keep data and verdicts, and versions do not mix. |
| D39 | A local `run` refuses a crowd that the machine cannot carry, and names a `--phones` that fits. `--fit` takes that crowd, and `--force` all. |
| D40 | `spread_ms` may run to 50 ms before the deadline. A machine then carries fewer phones. The planner's own choice ends at three quarters. |
| D41 | By default, at `min_budget` each worst phone keeps `plan_for` over the run. A smaller budget is refused, but for `--best-effort` or your own `packets`. |
| D42 | `exact` is exact. The truth is no worse than a `bound`, by proof or with 99.9% confidence. `risk` estimates the chance that a run breaks by bad luck. |
| D43 | Plans and outcomes do not depend on CPU or threads. |
| D44 | A shed target is announced, and counts as a miss. |
| D45 | Each `would_fit` is enough by itself. The report's advice has a risk of at most 1%, or the page gives the risk and the groups left out. With merged channels it is an estimate. |
| D46 | Channels lose what their formulas say. |
| D47 | Traces and tables are read rightly, or refused with the cause. The page lists five things that a file cannot tell. |
| D48 | Bad or oversized input gives status 2 and names the place. |
| D49 | Exit statuses and `--json` are as listed. |
| D50 | Damage to a stored run is noticed, and never changes a verdict silently. `nodes.json` and the JSON files of 0.2.0 have no checksum. |
| D51 | An `--out` that holds a run is left untouched. |
| D52 | `explain` replays the recorded outcome, unless the phone was late, down or paused, or its process failed. |
| D53 | The library gives true bytes, at most once and in order. It does so as soon as possible, while the segment is in the window. |
| D54 | An unsigned datagram changes only a count; memory is bounded. |
| D55 | The report opens offline, and shows the verdict's figures. |
| D56 | A tower sends nothing that its disk lacks. It stays off air for a segment whose video differs from the plan, or for which the store answers with another plan. |
| D57 | A commit is on two ledgers, and soon on the third. Ledgers that disagree are settled by generation, then by two of three, or else get no plan. Once a new run has begun, earlier ones commit nothing. Settings and plans pass a link of 100 kbit/s. |
| D58 | A file in a newer format is refused and left alone. One flipped bit never makes a ledger look newer. A damaged database keeps its readable reports. A damaged, foreign or differing report is refused and counted. |
| D59 | A run is collected only once all of it is synced to a directory. The last four stay, within 5,000 plans. Over 5,000 plans that are not collected make `run` exit 4 and name the runs. A replaced run ends there, and is `incomplete`. A host erases a run only when all three collectors hold it. |
| D60 | SIGINT, SIGTERM or SIGHUP ends `run` with `incomplete`, and a local run stops all its nodes. A full disk or a limit of the machine is named, with status 4. `run` refuses segments too short for the store, and plans over 2 GB. `nodes.json` lists the nodes as they now are. |
| D61 | A supervisor restarts its node whenever it dies, and ends on those three signals. A node uses only its five ports, and one at a loopback address listens there alone. A scenario's faults strike as written, on one machine or a cluster. None strikes once the operator is gone. |
| D62 | The bounds on run time hold however the delay is split, and whoever is paused. A block's clock never goes back, is never behind, and is at most 0.5 s ahead. A restarted tower takes the time from the operator, the other tower or a host. |
| D63 | A tower feeds at most 16 hosts. A parent never waits for a child. A missing slot holds back only its own block. A link takes TCP by itself when datagrams will not do. A host that returns after the last segment can still report. |
| D64 | A run in which nothing fails or is late is equal, whatever the layout and whenever receivers look. Receivers die with their host. One of a single phone stays under 1 MB for Kestrel Arena, with any code. |
| D65 | Shares are cut off, never rounded up. The first line says when over a tenth is absent, and a kept run's names segments with nobody present. A group that was never present is `incomplete`. Of two reports for a phone, present wins, then the lower layer. A report after a write-off still counts. A layer never sent is `not_sent`. |
| D66 | The 95% interval holds the mean over all seeds, and an event does not widen it. `predicted` is the expected share on the true channels. `viewer`, `worst_seats`, `worst_phones` and each event's cost follow from the outcomes. The four times are upper bounds, good to 1 ms or 2%. |
| D67 | `report`, `export` and `explain` read a run later, on any machine, and read-only. `export` is ordered, has no row for an unreported outcome, guards names that look like formulas, and exits 2 if damage cost rows. `--dump` removes stale higher layers. `report`'s memory does not grow with the segments. |
| D68 | From `peak_budget` on, no target is shed and each segment keeps `plan_for` by itself. With constant sizes it equals `min_budget`. A larger budget sheds fewer targets. A layer is sent only while lower targets keep the `guard`, which is an estimate. |
| D69 | With `protect = "group"` each share reaches `promise` at a risk of 1e-4, in no more slots than the default. A tiny group may keep a higher risk. `coverage` plans for and judges only that best share. `min_budget_at_promise` keeps `promise` with no margin. |
| D70 | Every budget above `min_budget` is accepted, but on a periodic trace. It is found to the slot, or to 0.3% where sizes vary, and is the least over all modes. A faster code never raises it, and costs at most 0.25% of the bitrate. The seed changes a plan only through the sizes, and `--phones` leaves a large crowd's as it is. |
| D71 | At `headroom` and `video_headroom` the share falls to `promise`. `limiting_group` is the group that sets `min_budget`. `air_kbps` and `min_budget_kbps` are those of the packets sent. `cheaper_decoding` is at most 2% more slots. `plan` says when it leaves events out. |
| D72 | `--best-effort` keeps the promises without their margin where that fits, and else falls smoothly. Your own `packets` are run as given. `--freeze` and `--assume-independent` change only what the planner is told. `--compare` gives each rival's smallest budget, and its figures on the true channels. |
| D73 | `sweep` refuses an invalid point before it plans any, and exits 0 for infeasible or broken ones. Its columns are those of `plan` and `simulate`. `--threads` changes no result. Frozen points share one plan. `belief` says when the planner was not told all. |
| D74 | `fit`'s output can be pasted into a group. Its model passes for every spot, and asks for more budget than the replay. It warns of a short trace, or a model that disagrees. The recipes for tshark, ping and iperf3 give true traces. Counts are replayed cautiously. |
| D75 | Keys have their listed defaults, and input up to each limit is taken. `--set` changes or removes any key. `--phones N` gives exactly N. Paths are relative to the scenario. `segments` defaults to all of `sizes` or `files`, and a gap is refused. Every assumption is a `note:`. With one seed, a phone keeps the losses that the table lists. |
| D76 | Packets have the listed header and checksum. A layer decodes whenever its rank is full, and each cause is as defined. Damaged and foreign headers are dropped. With `corrupt = c` a layer fails with chance 1 - (1 - c)^K. Each phone solves and hashes by itself. An unknown kernel gives status 2. |
| D77 | The library's datagrams depend only on scenario, key, segment and layers, on x86-64 and aarch64. Foreseen sizes go as a tower sends them. Others keep the promises or throw, or with `kShed` are shed. Bad keys, windows, layer counts and times throw as listed. Threads may share a plan or encoder. Each datagram counts once. A sender of 0.3.0 still decodes. The multicast example writes only whole files. |
| D78 | The report names who fell short, why, and the faults behind it. The live page shows a fault within about 2 s, shows nothing green, ends on the verdict, and answers only on loopback. The sweep page plots any figure, and saves SVG and CSV. Pages fit a phone, dark mode and print. No script sets HTML. |
| D79 | On Debian 12 or 13, `make run`, `make test`, `make install` and `make deb` install what they lack, and work. The README's commands and every example work. The package passes lintian. `find_package(Layercast 0.4)` needs only C++20. The core builds alone, and uses no socket or clock. |
| D80 | The quoted budgets hold: Kestrel Arena needs 1,022 slots, 964 with `spread_ms = 950`, and 1,424 with no spread. The quoted speeds and sizes hold on like hardware. The judge catches every planted bug, and passes no empty record. |
