# Open bugs with no case

The [known issues](../docs/known-issues.md) have the open bugs that a test shows. These have no test yet. Most come from reading, so reproduce
each first. Where a fix left something over, the end of its file says what.

## Stand-ins that lack room

- [Z2301](bugs/Z2301-a-full-stand-in-leaves-a-few-guests-out.md): After the whole loss that `run` left room for, a full stand-in can leave a few of its guests unplayed for ten segments
- [Q203](bugs/Q203-the-first-lapse-takes-all-room.md): When two hosts slow down together, the first can take all room, and the second keeps missing

## Plans that may be too small

- [N801](bugs/N801-a-tables-times-hide-beacons.md): A table's times of arrival do not show the delay of Wi-Fi's beacons
- [N802](bugs/N802-negative-delays-read-as-none.md): Negative delays in a table all read as none
- [N804](bugs/N804-a-wire-masks-a-weak-radio.md): A capture of all interfaces reads as perfect if a wire has every packet and the radio under a tenth
- [N805](bugs/N805-delays-under-other-headings.md): Delays under 500 ms are left unread under headings such as `delay` or `lag_ms`
- [N806](bugs/N806-freeze-does-not-freeze-held-ms.md): `--freeze` plans anew for a changed `held_ms`, so the run can be falsely `kept`
- [KB15](bugs/KB15-thresholds-are-estimates.md): The MCS thresholds and EESM's beta are estimates, and can make a plan too small
- [KB19](bugs/KB19-a-target-with-no-repair-is-not-listed.md): With `shed_peaks`, a target with no repair packets can reach nobody, and not be listed as shed

## Crowds near the limit

- [KB21](bugs/KB21-accepted-crowds-near-the-limit.md): A crowd near the largest that `run` accepts can miss deadlines
- [KB22](bugs/KB22-out-for-a-third-segment.md): Phones can be out for three to five segments if their stand-in fails as it takes over, or if collectors restart or lag
- [KB23](bugs/KB23-a-noisy-probe-moves-phones.md): The speed probe is noisy, so a calm match can move phones
- [KB25](bugs/KB25-very-short-segments.md): With segments of 76 ms or less, a lane can starve a receiver, and a restart can take three segments
- [KB26](bugs/KB26-handshakes-starve-phones.md): Handshakes can still starve phones
- [KB27](bugs/KB27-long-matches-lack-stand-ins.md): Only one size of the long matches runs with stand-ins
- [KC2](bugs/KC2-guests-starve-a-neighbour.md): A host's guests can starve the phones of another host on its machine
- [KC4](bugs/KC4-beats-wait-behind-reports.md): Beats wait behind reports, so a collector that catches up can take sound hosts for lost
- [KC5](bugs/KC5-scrubbing-delays-acknowledgements.md): A collector's scrub may delay its acknowledgements
- [KB37](bugs/KB37-collectors-at-five-thousand-hosts.md): At 5,000 hosts, a collector and the operator would each need several cores

## Operating a cluster

- [N204](bugs/N204-an-added-host-has-no-machine.md): Under `--stand-ins auto`, an added host stands in for a host on its own core
- [N207](bugs/N207-status-misses-a-towers-full-disk.md): `status` says that a run could start while the only tower cannot write
- [N208](bugs/N208-previews-are-all-in-memory.md): `report` holds every stored preview in memory
- [N209](bugs/N209-add-hosts-replaces-keys.md): `add-hosts` on an older `cluster.toml` replaces a host's keys in silence
- [Z2302](bugs/Z2302-paused-with-no-witness.md): On 1,000 machines, 121 outcomes were `paused` with no witness

## A late verdict

- [Z101](bugs/Z101-replays-delay-a-large-verdict.md): Replays run on the operator's cores alone, so a large crowd that loses more hosts than stand-ins have room for waits minutes for its verdict

## The evidence of absence

- [Q940](bugs/Q940-overload-passes-for-a-cut.md): Overloaded hosts are excused as `cut_off`, though nothing was cut
- [KB11](bugs/KB11-crash-between-records-and-a-restore.md): A crash between two records of the towers is `gone` after a restore
- [KB13](bugs/KB13-slow-starts-pass-for-down.md): Some slow starts pass for `down`
- [KB14](bugs/KB14-two-freezes-make-a-reading-young.md): Two freezes within 50 ms make a reading look young
- [KB10](bugs/KB10-replays-have-no-clock.md): An absence can still hide an overload or a crash
- [KB17](bugs/KB17-leap-of-the-boot-clock.md): A leap of the boot clock reads as a pause
- [KB16](bugs/KB16-crashed-guest-receiver-fails-its-list.md): One guest's crash fails all guests of its receiver
- [KB35](bugs/KB35-brief-pause-in-the-head-start.md): A brief pause in the head start leaves a cohort in doubt
- [KB36](bugs/KB36-needless-doubt-at-edges.md): Five edges leave needless doubt

## Left over from fixes

- [V355](bugs/V355-host-begins-in-the-past.md),
  [V414](bugs/V414-kill-before-the-correction.md),
  [V268](bugs/V268-even-fades-slow-a-refusal.md)
- N203: A host that wakes after `stop` adds `paused` rows for the few segments that the towers had sent ahead.
- V131: The towers correct the operator only together, so by reading its slip still goes unseen while one tower is dead.
- T503: The 20 to 50 ms that the program takes to load are not counted. With segments of 100 ms, a host can sit out three and count two.

## Shown only with an earlier release's program

- [V423](bugs/V423-fetch-spoils-a-run-that-0.6-stopped.md): After the collectors are restored, a fetch puts doubt into a run that 0.6.0 stopped

## Leads

Testers saw most of these once, or only read them. None has been traced. The [last tests](checks/testers-of-673c98f4.md#leads) and [earlier ones](checks/tests-of-11b067f0/) list more.

- A run of 532,000 phones that lost all collectors and both towers [missed 36,135 deadlines](checks/promise-check-0.8.md#the-method), and was not judged.
- With five million phones, the slowest 1% of acknowledgements [take about a second](measurements/trials-0.8-again.md).
- A table is believed against another of its cells in [a few more ways](checks/files-plans-and-outputs.md#seen-and-left).
- Restoring a mid-run backup of every node can give `cut_off` rows to phones that had decoded. It did not in 18 tries, with nodes stopped in several orders and restored after the run.
  One had such rows before the restore, on hosts that outlived the back end by 3 s. That is the rule for decodes that no reading confirms.
- A start that is held up between two pauses, or several times before one, may count for too little. The file of V410 says how.
- With segments of 200 ms on one core, hosts that restarted into pauses of 0.7 s, their own or their parents', made 2 runs of 6 `broken`. One was before the fix of V410, and its log suggests a wait for the parents that did not count as one.
- With segments of 0.25 s or less and a busy back end, `paused` runs on for up to 0.8 s past the waking.
- A run that was replaced under 0.5.0 or 0.6.0 blames hosts for segments that never aired.
- Layered AV1 with a packet for each layer is imported on one core, where its pieces pass their check, and refused on more. So the test of that refusal needs two cores.
- On 57 machines, all hosts' acknowledgements now and then took 300 to 420 ms at once, [which 0.7.0's did not](measurements/where-time-goes.md#the-hard-cases-that-it-found).
- With both towers killed and then Ctrl-C, the `in_doubt` misses were charged to "No known fault".
- `plan --compare`, the best single mode and the table of named profiles keep the plan's span of subframes. So applying one can move the budget by a few percent.
- Advice on Wi-Fi never tries a slower rate, and `coding.sign = "layer"` saves no slots on a carrier.
- A hanging disk takes up to 13 s to show in `status`.
- With costly codes on busy cores, `run --cluster` gave no answer in 120 s.
- Several groups of seats, or a refusal under fading, [take up to 30 s of CPU to plan](decisions/planning-time.md#what-is-left). A `budget` below a packet's span is offered a few slots too many.
- Under systemd, `DynamicUser` may remove the word of failed starts from `/dev/shm`.

## Unsteady or missing tests

- [KA25](bugs/KA25-stalls-fail-cases.md): A stall of the machine can fail tests
- [KA26](bugs/KA26-cases-beside-a-busy-neighbour.md): Some cases fail beside a busy neighbour
- [V430](bugs/V430-redialling-case-needs-a-fast-machine.md): Case H11 can fail on a much slower machine
- Cases V470 and B100 [fail on a much slower machine](measurements/margins-of-0.8.md). Case Y14's script once missed 8,442 outcomes in the first segment, before any trial.
- Case V173 failed once, with nine clusters and the linters on ten cores: the restarted host was in doubt for a failed feed. It passed with less load.
- [KA27](bugs/KA27-margins-with-waves.md): Three schedules' margins were not counted again with waves
- [KA28](bugs/KA28-fixes-without-a-test.md): Some fixes have no test that fails without them
- [KA29](bugs/KA29-promise-check-left-gaps.md): The check of 0.6.0's promises left out the full crowd and several faults
- [KA30](bugs/KA30-systems-never-tried.md): Some supported systems were never tried
- Left over from [S100](bugs/S100-planted-bug-caught-by-luck.md)
