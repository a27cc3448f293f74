# The planner, files, video, the library, pages and the package

Commit 1033be44. A model ran these checks against today's manual, on 2 cores.

Method: scenarios, traces, tables and videos of its own went through the unchanged programs. Most ran from the unpacked package.
Scripts of its own recounted the outputs. A share counts as short if it is 4 binomial standard deviations under its claim.

Totals: over 500 plans, 900 simulations and 1,000 replays, 74 imports and 40 `watch` files. Four rehearsals ran to their end, with four faults, and were `kept`.
6,550 rehearsed outcomes were compared with `simulate`, and none differed. One bug: V320.

The guide's job held from the package, with the checkout hidden. A walk of 400 seats and two renditions gave 0.63 MHz.
Its rehearsal at that budget lost a tower and restarted a collector. All 4,800 outcomes were equal.

| Row | Result | What was run |
|---|---|---|
| D41 | held | 12 random scenarios kept `plan_for` at `min_budget`. One slot less gave status 3 and no folder. 116 more, with modes, traces, events and moves, held at it or 30% above. 3 others were dropped after 25 s of planning. |
| D42 | held | No worst-phone figure fell short in those without events. A risk of 0.178 broke 97 of 500 seeds. |
| D43 | held in part | 60,000 outcomes were equal under 2 kernels and 2 thread counts. This CPU lacks `gfni`. |
| D44 | held | 4 shed segments of 600 were announced and counted as misses. See the second lead. |
| D45 | held in part | Every `would_fit` of 12 refusals fitted. One advice held on 3 seeds. Its 1% was not measured. |
| D46 | held | 5 channels, 250,000 slots each, matched their formulas. |
| D47 | broken (V320) | 23 traces and 13 tables of sizes were read right or refused. 5 of 30 tables of seats were misread, all by V320. |
| D48 | held | 45 bad settings gave status 2, and wrote nothing. |
| D49 | held | Statuses 0 to 4 were provoked. The 45 failures had `error` and `exit_status`. Not every JSON field was checked. |
| D52 | held in part | 25 replays of a struck run were equal. One `cut_off` record was shown. No `in_doubt`. |
| D53 | held in part | 8 settings, about 42,000 shuffled, repeated or damaged datagrams, and 481 true layers in order. The earliest moment was not checked. |
| D54 | held in part | No forgery was used. The heap stayed under 0.8 MB over 600 segments with two thirds forged. Signature checks were not counted. |
| D55 | held | 2 reports opened offline and fetched nothing. One's verdict, share and bitrate were held against its JSON. |
| D68 | held | Shed segments fell 4, 1, 0, 0, 0 up to `peak_budget`. The worst half kept 96.1% for a promise of 96%. |
| D69 | held | `protect` took 160 slots and `coverage` 154, against 195. Each was kept on 5 seeds, which cannot show 1e-4. |
| D70 | held | 48 larger budgets were accepted. No fixed mode of 3 beat the free choice. |
| D71 | held in part | 4 headrooms gave 98.93% to 99.10% for 99%. None fell short in the random scenarios. `air_kbps` and `min_budget_at_promise` held. No `cheaper_decoding`. |
| D72 | held in part | 7 budgets under the smallest ran. Own packets went as given. The two options changed no loss. The shedding of peaks was left out. |
| D73 | held | 6 points matched single commands, at 1 and 3 threads. `--freeze` gave a `belief`. |
| D74 | held in part | The model needs 111 slots and the replay 94. The recipes were not run: tshark, ping and iperf3 are not installed. |
| D75 | held in part | 13 defaults, 10 limits, `--set` and `--phones` held. Limits on files were left out. |
| D76 | held in part | Other code confirmed 4,080 library headers and 61 checksums. `corrupt` cost 2,894 base layers, for 2,860 expected. Sharing between phones was not checked. |
| D77 | held | Two senders gave equal bytes, one from many threads. So did x86-64 and aarch64 under QEMU, in 3 settings. 7 exceptions were as listed. |
| D78 | held in part | In Chromium, markup in names stayed text. A cut showed after 0.7 s. The server listened on loopback. 29 sweep choices drew. Colours were not checked. |
| D79 | held in part | `make deb`, `make install`, `find_package` and the core alone for aarch64 worked. No fresh machine, Debian 13, `make run` or `make test`. |
| D80 | held in part | All 6 budgets matched. A phone cost 32 to 33 µs, for 34 quoted. Planted bugs were not run. |
| D88 | held | 9.85% and 90.09% of 100,000 slots. |
| D89 | held | 3 fadings were within 3% of Rice's formulas. The fades of 12 phones nested. |
| D90 | held | 5 plans met 40,000 blocks of true fading each. At most 0.26% had too few packets, for 0.5%. |
| D91 | held | 99.56% of 120,000 outcomes, for 99.5%. |
| D92 | held in part | 23 blocks matched TS 36.213 as the model recalls it. The standard was not opened. One threshold held at 2 margins. |
| D93 | held | MHz was recomputed. 601 slots of 600 were refused. Both offers fitted. |
| D94 | held | 93.5% of seats, against 94.3% and 93.5% simulated. Two input files were refused as its output. |
| D95 | held | 4 segments of different sizes kept their modes. |
| D96 | held in part | An uneven period was refused, and its offer fitted. Only the first and last slot's times were read. |
| D97 | held | One phone's losses were equal in 4,500 slots under 4 changes. |
| D98 | held | On a periodic trace, x = 0, 1, 2 failed 148, 0 and 0 of 40,000. The bounds are 1,157, 494 and 274. |
| D99 | held in part | Budget and bitrate were no worse than `systematic` in those of the 12 with the default code. Risk was not compared. |
| D100 | held | 48 plans spent their budgets at no higher risk. A small video spent 4,096 of 20,000. |
| D101 | held in part | 5 rivals' budgets matched scenarios of their own, and unicast its formula. Bitrates and simulcast's overhead were left out. |
| D102 | held | 120 dumped layers matched their own stream's files. There were 4 rows. |
| D103 | held | Each stream alone matched. Two copies saved 2 slots of 224. `air_share` was not recounted. |
| D104 | held | Two overlapping moves gave exact counts in 30 segments. |
| D105 | held | The budget was the same. Visitors got 99.5% of 3,000. 10,364 stalls were recounted exactly. |
| D106 | held | 99.73% inside and 99.52% outside. Packets and bitrate outside were unchanged. |
| D107 | held | The event covered segments 9 to 16. Unplanned, it changed no plan. |
| D108 | held | 11 combinations gave status 2. The library threw for streams. |
| D109 | held | 95.3% of the bytes were kept, as `trimmed` said. Layers were cut alike in 40 segments. |
| D110 | held | Nothing was cut at `peak_budget`. |
| D111 | held | 2 ladders fitted, and 1% more did not. Noisy video from x264 and x265 fitted both. |
| D112 | held | Over 20 files of H.264, HEVC, VP8, VP9 and AV1 kept every frame. A second import was refused. |
| D113 | held | 5 refused files were mended by the offered command, at their full length. |
| D114 | held | 8 lossy phones' pictures and black segments matched `export`. No absent phone was watched. |
| D115 | held | Each segment's top dump decoded to the source's frames, also `play3.obu`. |
| D116 | held | 32 outcomes were the highest rendition heard in full. Random scenarios with renditions kept `plan_for`. |
| D117 | held | `played_kbps` was recounted exactly for 4 players. The count on target stayed. |
| D118 | held in part | At every 3.7 ms of 2 spots, at most 0.09% failed. Uneven times were left out. |
| D119 | held in part | The settings mended a broken run on 3 seeds. The limit on CPU time was not reached. |
| D120 | held | 192 segments gave a true `layers_sent`, and 83 cuts were accepted. The key was gone from memory after the encoder. |
| D121 | held | A late receiver at 20% loss wrote the true file. One at 80% wrote nothing. |
| D149 | held | The package and `make install` have the same files, apart from licences. Each rehearsed with the checkout hidden. |
| D150 | held in part | 9 nodes, each with only its own keys in the unit's layout, gave `kept`. `man` works. They did not run under systemd. |
| D151 | held in part | SIGTERM ended a host's 11 processes. A bad key gave status 2. The restart by systemd was not tried. |
| D152 | held | 13 console commands printed their lines. 16 commands took `--help`. 10 scenarios planned, and 6 scripts ran. |
| D153 | not checked | The suites do not fit an hour on 2 cores. |
| D154 | held in part | By reading: the 32 known issues agree with the tests' list, the journal and the README. Their tests were not run. V320 is listed only as a lead. |

## Leads

- One small scenario took 333 s to plan, and another 99 s, side by side on 2 cores. Each has 2 groups, 2 modes, varying sizes, and bursts on top of fading at 30 Hz.
  The first has no trace, and fits its budget. V268 speaks only of slow fading and a poor seat.
- With `shed_peaks`, a target can go out with no repair packets (67 of 67), reach none of 150 phones, and not be listed as shed. The verdict counts those misses.
- `find_package(Layercast 0.5)` accepts 0.7.0, although 0.6 changed the interface.
