# Fixes by release

The changelog names the fixes that most users would notice. These are the longer lists. [`bugs/`](bugs) has the story of each.

## 0.8.0

Besides those of the changelog:

- Doppler makes narrow subcarriers interfere (`fading.spacing_khz`).
- An offset in a heading of seats is no longer read in silence. Damaged frames, a step of the clock beside a loss, and a list of frames in place of segments are refused with their cause.
- `import` also refuses a cut frame after a copy into another container.
- A trace under `shared_fades` needs fewer slots with many sizes, and a layer that only just fits under drift is sent.
- A fault whose results are missing costs "not known" (`results_missing`), where it cost "nothing".
- On Wi-Fi, a strict `plan_for` or a large `budget` no longer hides a slower rate that fits.
- A new copy of a run whose plans were dropped keeps its verdict, and `run` no longer hangs on a busy machine once its reports are in.
- A host with a full disk no longer slows down. A damaged table definition in a stored run is told as damage.
- A host that gets an empty disk in the last seconds no longer leaves a run `incomplete` if stand-ins had its phones.
- With signed layers, a decoder holds at most about 260 MiB of unverified packets. `receive --http` serves 512 downloads at once.
- Only one capture is in memory at a time, and headings that end in "(PCell)" are read.
- Sweeps hide a series by keyboard too, and name it in saved figures. The report gives the share without the excuse, and `explain` says when a phone is outside coverage.
- The verdict of a large crowd is counted on many threads.
- The report marks moves and gives each layer's SINR. A sweep names streams, crosses out infeasible points, and hides a series on a click.

## 0.7.0

Plans:

- A trace is refused until a key settles it, where key frames, duplicates, late polls, a restart or a coarse clock give it two readings.
- An `interval_ms` in seconds, sizes in thousands under any heading, and rows of sizes that last otherwise than a segment are refused.
- Plans allow for Doppler echoes under Rayleigh fading too, and for the briefest fades. `risk` and `mean_success` count both. Sparse layers may need more slots.
- `risk` is no longer overstated where shared fades meet peaks.
- With planned events, `mean_success` counts the peaks outside them, and the worst phone has one start in its group's own trace.
- A low mean over a range of losses is no longer overstated, and spare slots lower a tiny group's risk where sizes vary.
- A brief planned event no longer costs bitrate all through the run. Rare, long shared fades that the promise allows no longer take minutes to plan, or cause a refusal.
- Plans hold where planned events add up ranges of loss or replay traces, and fixed bearers suit every event and size.
- `risk` and the headrooms allow for rare failures, rare seats, each layer's peaks, moves and `mode_trace`. Planning takes longer where sizes vary.
- The advice mends brief events and short fades, and names the bitrate of the run's own sizes.
- Spare slots lower a small group's risk among many groups, and `capped` leaves a video whole that fits.
- With planned events, `predicted`, the bitrates, `best_single_mode` and `min_budget_at_promise` are right, and `--freeze` keeps their times.
- `--seats` and the curve over the SINR allow for ranges of loss, and `--compare` for rare seats and several streams. A mean over a range is marked `sampled`.
- `ladder` leaves room for the container, names the options with which x265 keeps to it, and does not take the limit on packets for what the budget carries.
- The encoder's cap allows for every kind of mix, and is lower in small budgets. Ranges of losses that alternate are bounded at every loss.
- `fit` allows for the smallest layers and for unlucky offsets, so its `loss` is higher. The advice mends runs in which two traces strike a phone.
- A small mode no longer limits a layer that does not need it, and fewer budgets are refused on a periodic trace. Long planning shows signs of life.
- An aligned table is refused where its columns show that a cell with a blank, such as `East 2` or `700 MHz`, has shifted a row. Joined logs may each have a byte order mark.
- `import` refuses a transport stream that ends inside a packet or a frame of its video. `watch` keeps the shape of a lower rendition.
- `import` refuses a transport stream whose continuity counter shows lost video. `watch` no longer shrinks a cheaper rendition that has more pixels.
- `watch` keeps pictures that grow or change their shape. A trace's summary is not read as a packet.
- Counters with long steps and times between rows show a trace's missing rows. Ditto marks, seats among other quantities, a SINR that a title calls linear, and imported sizes at another `segment_ms` are refused.
- `watch` keeps an untagged rendition's colours, and refuses a bare stream. The page's time to spare allows for the spread, and visitors outside coverage are counted.
- An idle stream is not called shed. With `scheme = "plain"`, the library sends an empty base layer under layers that it sheds.

Reports:

- A run that was cut short blames no host. A freeze from outside has its true time, a relay is charged with its children's harm, and a crash is no corruption.
- A tower counts the air time that it lost while it was down, and `explain` shows the record of a segment that had no plan.
- `watch` keeps every frame, a flip and a short clip's pace, and its black is black. Mending keeps a video's faster parts, and renditions must be in step after a still.
- The page's advice counts visitors in what the phones got.
- `watch` keeps the shape and times of AV1's spatial layers. `import` refuses a frame that cannot be decoded, and Ctrl-C leaves no work folder of either.
- An earlier release no longer sets a cluster's reports aside as damaged.
- A run that 0.5.0 stored keeps its verdict where several hosts were cut off together.
- A host that is killed or ended just after a deadline keeps that segment's outcomes, where it could turn `broken` into `kept`.
- A host that gets SIGTERM in a pause or a short cut delivers all its reports. It may take 3.5 s to end.
- Late readings of the clock no longer slow the copying of reports ever more, as they did on a thousand machines.
- A host that starts before the towers and collectors accounts for an earlier run.
- Damage to one segment's reports no longer changes a lost host's rows in others.
- Fetching older runs no longer erases a newer one, and a run whose plans made room can still be fetched.
- A run expires although its hosts have said goodbye, or although it was stopped and the store has lost it.
- Damage to a disk's last commit is salvaged, and collectors and members look for damage while they run.
- A collector erases an expired run on a disk that is completely full.
- A run can be fetched after the store members are restored, and a fetch makes dropped plans again. The store drops none of another release's to make room.
- After a restore, a fetch leaves a whole directory's verdict alone, and segments that aired do not read `off_air`.
- After all collectors are restored, a host that crashed or came back is not `gone`, and a run whose fault was lifted is not `kept`.
- Too many open files end a command with status 4, and a local run deletes its private keys.
- The keys of a host can no longer end a run through its status, or stall the towers through the roll.

Verdicts:

- A host's reboot or goodbye no longer makes earlier, unconfirmed decodes `down`. On three machines, hosts that nothing struck are not `cut_off`.
- A host that said goodbye stays `gone` if a collector dies, if no other host is up, and after quick restarts.
- With long segments, a pause of 1.5 s and a cut that heals in the first or last block are absences.
- The silences of a link that is too slow do not pass for a cut.
- A node that freezes with its clock no longer makes other hosts' phones `paused`.
- An operator whose machine froze with its clock takes the towers' time. Its faults strike on time, and it misleads no host.
- A host's crash no longer becomes `paused` if it restarts just as a frozen node thaws, or `down` if it is then killed.
- A late decode is not confirmed by relays that froze after it, by a tower that froze with the operator, or by a peer that has restarted since.
- Misses while a cut heals link by link are `in_doubt`, and not `feed`.
- A host that vanishes or reboots while it is short of memory is not absent. Nor is one that a silent relay with no phones may feed.
- Starts that fail count towards a host's time to resume, and so does one that outlasts the run. A pause, a wait for the feed or the next run does not hide a slow start.
- With long segments, towers that restart one by one do not hold up the feed.
- A long spread no longer lengthens the doubt that a lost host leaves.
- After all machines reboot, a host that starts before the collectors accounts for its gap in an older run.
- A link that lastingly slows both ways by up to 0.4 s no longer leaves the rest of the run `in_doubt`.
- By itself, neither a reboot, a crash nor a directory that cannot be written hides such starts. A host whose supervisor cannot start is not `gone`.
- A host that was killed, and returns on a copy of its directory, is not `down` in what it may have played since the copy.
- An outage of the collectors soon after a goodbye does not put the segments before it in doubt.
- A host that dies again while it follows a tower with an older run leaves its gap `in_doubt`, and nothing unreported.
- A run that is replaced just after an outage of all nodes has rows for that outage.
- On a lossy network, a host's gap is less often `in_doubt` for lack of a collector.
- Neither the end of a long cut nor a stall of the only collector in reach excuses what a dead feed lost.
- The misses of hosts that are cut off together are `in_doubt`, and not `feed`, while all others are away.

Sizing:

- `run` sizes the crowd by its dearest segment, also with peaks in the video, moves, and events that give `mode_loss`.
- `run --cluster` refuses what a local run does: slow towers, too many hosts or receivers, and too little memory or disk for plans. `--force` still runs them.
- `run` refuses peaks that no tower can encode in time, phones that a rare fade makes too slow, and disks too small for the reports.
- Hosts take turns if they share their cores, also in containers with names of their own, and no longer for sharing an address.
- With many receivers to a core, a host that catches up after a pause or a cut no longer makes present phones miss, its own or another host's.
- `run` refuses restarts that hosts could not make in time, and a cluster leaves room for the other nodes that a scenario restarts.
- A host resumes in time with large tables of seats, which `run.json` now holds as one text. `run` refuses a scenario that is still too large for that.

Operating a cluster:

- A host resumes at once in a pool that is not full, and after nodes have moved.
- The store can spare any member after one has moved, and a node can move to where another was.
- A store member and its replacement no longer oust each other if both run. One whose etcd cannot start gives way.
- Towers and fetches wait for a distant store as long as the distance takes. A request of over 1 s used to fail for ever.
- One member's full disk no longer keeps the store down after a restart.
- A finished run keeps its rows after a host is restored, and after the collectors are although a host was lost.
- Two members air a run although the third died while a rebuilt store still lacked its older plans.
- A fetch mends damaged plans that the store has dropped.
- A lossy network no longer costs air time where `pidfd_getfd` is forbidden on Linux 6.15 or later, nor starves the feed where UDP is blocked and BBR refused.
- A tower's keys can no longer change or delete anything in the store. Towers need no way to etcd's ports.
- Nodes and commands find the replacement of a hung node, and commands find nodes that their own `cluster.toml` has wrong.
- A busy, distant host catches up with a fast stream without fetching slots twice. After a restart, it first fetches what it will play.
- A node that is killed in a pause leaves no stopped process behind.
- `status`, `layercast_ready` and a new run agree on who is ready. Full collectors, towers that reach one member, and cut-off hosts no
  longer let a run that cannot start end the one on air. What hinders only the run on air no longer makes a node unready.
- A fault counts only if its supervisor says that it struck, also in a run fetched without its `log.json`. None strikes a host that was left out.
- `stop` lifts faults that hold the towers or the store, or that outlast the broadcast. If it fails, the run keeps its later faults.
- `stop` waits until the run has left the towers' disks, and a fetch after a late `stop` waits only 5 s.
- `stop` and `report --list` work if a member is lost just after the store was rebuilt.
- No fault strikes after the last deadline or after `stop`, which also ends a run whose towers are both dead.
- `stop` ends a run that is about to air, or whose time the towers have lost. `run` no longer blames a stop, or its own pause, on the towers or on another run.
- `status` and `run` agree on a store whose members have different faults.
- A restarted tower that has only hosts to ask the time follows most of them.
- After a key has leaked, the nodes can keep their data: see [the manual](../docs/cluster.md#ports-and-keys).
- A stopped run expires, and no write-off or fault is charged with what it never aired. `stop` names no run that the members know to be over.
- Under systemd, each node has a user of its own.
- Two runs that start together no longer find sound hosts unready.
- `stop` no longer leaves a run's last decodes `in_doubt`, and what hosts decoded from a tower that missed it has rows.
- A run whose video the towers can read only at its start no longer ends the one on air and then fails to start.
- A flood of connections from one address no longer shuts others out of the metrics.
- A stopped or replaced run has no rows past its end from a host that was away.

Files, video and the library:

- Tables no longer lose rows to titles or comments, or give a neighbouring column's numbers.
- Times in any unit are held against `interval_ms` and `segment_ms`.
- Seats in other units than dB, and rows of statistics, are refused. A named last seat and repeated units are read.
- A trace is refused if it contradicts `sent` or its format, starts again in each block, holds two streams, or has pieces out of order.
- `import` checks that each segment plays alone, and offers no command that drops joined frames.
- `import` refuses trimmed clips, renditions that are out of step, files of several tracks and VP8 beside an upright video, each with
  a command that mends it. It refuses a damaged WebM, and its command keeps frames whose size changes.
- An interrupted `import` leaves no draft of a scenario. AV1 of one spatial layer keeps its rotation, shape and times.
- `watch` fails on a full disk, refuses formats of several files, and shows segments that had no plan as black.
- `import` and `watch` exit with 4 if FFmpeg lacks memory. `explain --dump` leaves no file of an earlier dump.
- `played_kbps` is right for every stream. JSON fields that were missing where they do not apply are null.
- The report counts visitors beside a group's phones, and says when the video's rate is that after the cap.
- With `coding.packets`, the library certifies unforeseen sizes, and takes what `cut_to_fit` gives.

## 0.6.0

Verdicts:

- A zone that is cut off with one or two collectors, and perhaps a tower, has `cut_off` phones. They counted as misses.
- The cut of a zone with all three collectors is `in_doubt`, and no longer breaks the run.
- `report --cluster` waits 5 s, not 30, for a run that was stopped or replaced.
- A run without its `log.json` says that its faults were not seen through.
- A run is `incomplete`, and no longer `kept`, if another `run` lifted one of its faults while it was on air.
- A failed feed beside dead collectors no longer passes for a cut when both return during a block.
- Decodes that only a frozen tower and its members confirmed no longer count as on time, even if that tower or the host dies.
- A long cut is absence to its end, also if the towers were silent as it began.
- A back end of two machines no longer needs the operator when one machine dies.
- Restored collectors prove no gap, also if the towers were restored too or one collector is away. A fetch does not wait for that one in vain.
- Feed parents keep their children's progress in a new file, `children`, so a crash is dated rightly when they die with the host.
- A kill or a pause no longer excuses what a failed or slow feed had lost, nor overload a brief cut. A rewound disk proves no gap.
- A kill, a cut or a freeze hides no miss that the host had reported, and no slow resumption.
- A host that crashes just after a phone has missed no longer leaves that segment unreported. It is `in_doubt`.
- A layer counts only once the host's clock has been confirmed. Until then it is `in_doubt`.
- A host that freezes before it learns the start has no failed feed. Its misses are `in_doubt`, and so is a gap once the towers find that all collectors lost their reports.
- A replaced run has no rows for segments that never aired.
- A receiver that a debugger or a frozen control group holds is `paused`. A stall of a host's machine is listed as an event.
- A share's interval allows for events, for phones that lose the same packets, and for the sizes and seats that a seed draws.

Plans and pages:

- `risk` allows for a few bad spots or seats among many, and for rare fades where sizes vary. Spare slots no longer raise it.
- `--compare`'s simulcast spends no slots on a stream that helps nobody. The report's advice raises the budget in finer steps.
- Slots that the promises do not need go to the layers above them. Modes with different numbers of spots weigh each rightly.
- `protect = "group"` needs no more slots than the default, nor a choice of modes more than one of them. `shed_peaks` holds for your own `packets`.
- On a trace, `plan` no longer refuses a plan for being better than one that it accepts, nor, with constant sizes, beside its own proof. `min_budget` often falls.
- `fit`'s model allows for the replay's worst phone in small layers. Its `loss` may lie above the trace's mean, which costs a large layer up to about 11%.
- A headroom is always a value that keeps the promise. Otherwise `plan` says `none will do`.
- A group with `target_layer = 0` has no share on target in any output.
- With several modes, `plan` gives budgets in slots alone, and the plan's own rate on a line of its own.
- `files` may count from 1, and be padded with zeros.
- An `air` period that `segment_ms` does not hold a whole number of times is refused. It used to start afresh with each segment, which gave air time that no carrier has.
- The LTE example counts all 160 bytes of headers in a transport block.
- The manual's two recipes for `mode_loss` are withdrawn: under fading their plans fail far more often than planned.
- A verdict's first line, and `headline`, count the faults and events that were not tried, or not seen through. Such a `kept` is amber on the page.
- Verdicts and pages say where they leave out phones outside `coverage`, and that predictions leave out events. A sweep's JSON has `events_left_out`.
- The pages count scattered segments rightly, draw shares beyond seven nines at their value, and say "no signal would have been good enough" only where that is true. The live page goes on to the advice.

Measured data:

- Traces are replayed by their own times. A row of counts loses its share of its own time, so outages keep their length where the sender slows down.
- Captures of RTP video are read by their sequence numbers, however unevenly they were sent. A column of times gives hidden turns without `skips`.
- A time that cannot be read is refused with its line. So are counts marked as dead by -1 or a word, and an outage that `where` leaves out.
- For counts, `fit` states the range that the longest outage and `burst_ms` lie in, and has `if_scattered` in its JSON.
- The `grep` line for ping keeps replies with decimal commas, or in other languages.
- Odd signal levels beside numbers with many gaps are no marks of loss. A broken first segment number is refused with its line.
- An outage keeps its length in a sender's slow spell, and in a row of counts that a key frame makes larger than its neighbours.
- An outage shows beside the times of an uneven sender, and stays whole across a turn of the numbers or a join.

The cluster:

- A `run` that cannot start leaves the run on air alone, with its faults: the nodes try the new run first.
- A new run wakes no struck store member, unless two would then run.
- A supervisor that crashes starts again with its node, and a host's gap is then `failed`.
- One tower with a full disk, or without the video, no longer stops the start.
- With a collector gone, a fetch lets the store make room for new runs.
- An operator that is short of CPU reaches hundreds of hosts.
- Keys state their role, so no machine's name opens the store.
- Members start under `ulimit -v` of 2 GiB or more.
- `init` takes `localhost`, `127.0.0.1` and other spellings of one address for one machine.
- Secret keys are wiped from memory, also in the library.
- A bad sector in a node's label or a database's header is mended like other damage. A plan that was overruled stays so.
- A member that stalls again and again loses etcd's lead. A rebuilt store commits within seconds, however many plans the run has.
- The store commits with 18% of its packets lost, [where the kernel allows](../docs/promises.md#network) or `plan_ahead` is long enough. A run starts although one member's disk is full.
- A tower that returns with a lost run does not take the air. Hosts leave a tower that sends nothing.
- A run starts after a restore, whatever the operator's clock says, and after a disk was full between runs.
- Receivers are ready for their first segment and restart in time, and restarting nodes leave the phones their cores.
- `run` sizes a machine by what hosts and the back end really take. It refuses layouts that missed deadlines, and advises smaller crowds on small machines.
- A host that restarts on a lossy network finds its feed in time. Links open over a slow way, and survive one that suddenly slows.
- A control group's `memory.high` counts as a limit.
- On a full disk a fetch ends with status 4, and the directory stays readable.

## 0.5.0

**Nothing confirmed is lost.**

- `run` pins the bytes of `files`. A tower with another copy names the file, and sends nothing from it.
- The store deletes only what a record of deletion covers. A member that rejoins or is rebuilt gives back what the others
  lack, a deleted run stays away, and a damaged ledger loses only its damaged records.
- A run is erased only after a whole copy has been read back, in the store's order and by no clock.
- Collectors, spools and fetches check every report before they claim it, and save every one that is whole. The manual says
  how to [back up and restore](../docs/cluster.md) a node.
- A fetch mends a damaged directory, and finishes over a slow link. Ctrl-C keeps the last plans.
- A host whose disk hangs still sends its new reports, and a collector that restarts on a full disk still serves.
- No command writes into another's directory, or replaces a file that it did not write.

**The verdict.**

- Restarts, failing disks, towers that are cut off and a host's own crashes no longer turn `broken` into `kept`.
- A restarted host never replaces acknowledged outcomes, and a host that froze with its clock calls no late decode on time.
- Cuts, pauses and restarts that run into each other count as one absence. Where no witness is left, the run is `incomplete`, and says why.
- A host that returns on its own disk proves its gap. Silent towers are `off_air` on every host.

**Plans.**

- Each segment keeps `plan_for` by itself unless `shed_peaks = true`, so the 99% holds whichever segments a group is present for.
- The worst phone's `bound` holds at every offset of a trace and every phase of `step_ms`. Bounds, headrooms and predictions count
  all that XOR rows lose, and take every spot.
- With `protect = "group"`, the share is bounded over a range of losses. `risk` allows for phones that lose the same packets.
- `--best-effort` keeps the promises that fit. A larger budget sheds no more, and a refusal names the right group.
- The headroom of `burst_ms`, mean bitrates, `--compare` and a frozen sweep's multiply-adds are right.
- A share's interval allows for events, and for phones that lose the same packets.
- The page's advice counts events in its risk, and says what video it gives up.

**Files, outputs and the library.**

- Lost packets that have rows, missing and doubled rows, empty flags, sums, other units and outages at a join are read rightly or
  refused. Counts are replayed with their outages whole.
- Options that would do nothing are refused. A sweep reads its files once.
- The default encoder sheds a foreseen peak and throws below `min_budget`. `kShed` sheds a layer of any size, and `layers_sent` is what a receiver can get.
- The multicast example sends all that it says it sent.
- The pages and an event's cost say only what happened. Damage to a stored run is always named.

**Staying up.**

- etcd refuses the keys of hosts and collectors. Settings need a tower's signature, and no one host can move the towers' clock.
- No request to the metrics or the live view can take much memory, or keep others waiting.
- The verdict is printed before the page's advice is sought, and that search is bounded.
- Supervisors outlast a reinstall, a lost log and an odd parent. A flipped bit, a briefly full disk or a failed start no longer stops a cluster.
- A distant store, a slow link or a fast stream no longer takes a run off air, and a relay's fault costs other hosts nothing.
- A local `run` is sized for events, shared fades, encoding, and receivers that wake under a long spread.
- A run goes on after all towers and hosts restart without the operator. Its faults end with it.
- Nodes may be known by names that have only IPv6 addresses, and a short cut from the name server costs nothing.

## 0.4.0

- A brief pause, dead collectors, a restart or a full disk could turn `broken` or `incomplete` into `kept`.
- A local run could begin before its towers vouched for the first segment, which then was `off_air`.
- A tower that had fallen behind stayed off air in silence. It skips ahead, and `run` says so.
- A ledger with a damaged header kept its member down, ledgers that disagreed were settled by their
  index, and upgrading a crashed member of 0.2.0 could lose its last plan.
- Collectors could erase a run before the operator's copy was synced. `acknowledgement_ms` included waits
  of the run before.
- A `bound` did not hold at every phase of `step_ms` or offset of a periodic trace, nor its 99.9% over
  all of a search's attempts. `risk` was up to five times too low for a bad state that lasts.
- `protect = "group"` refused a tiny group that the default accepts. An empty target layer was
  predicted too low. The kbit/s on air priced every slot at the largest mode.
- Counts that end in an outage, a summary row or a negative loss, and an outage across a wrap, were
  misread or refused. The manual's recipes for ping, iperf3 and tshark misread outages.
- The library threw for an optional layer that did not fit, and `multicast-send` could mix two files.
- The report listed faults under the wrong finding, and took gigabytes for 10,000 of them. The live
  page hid faults and dead hosts, and lost its tooltip. A sweep's logarithmic plot dropped zeros.

## 0.3.0

- Traces and size tables that were misread in silence are read rightly, or refused with the cause.
- A `bound` holds on periodic traces and wherever the worst phone lies. Every `would_fit` is planned
  before it is printed.
- A host that hears nobody is `cut_off` with no other host as a witness. A starved host is `missed`, never `feed`.
- One changed digit in a stored run could turn `broken` into `kept`. Its JSON files now have checksums.
- `report`, `export` and `explain` work on a read-only run. `export` exits 2 if damage has cost rows.
- The 95% interval allows for a bad draw of coefficients, a bad stretch of a trace, and a long fade that
  the run did not meet.
- A full disk is named, with status 4.
- The live page ends on the run's verdict. The report does not blame loss for a layer never sent.
