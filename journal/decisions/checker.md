# Checking the promises from outside

## The problem

A run's verdict is the product marking its own work. If a tower aired before its commit, or a
collector answered before its sync, the verdict would still say `kept` on all but the unluckiest
day. So the checker keeps its own record and its own log of faults, and is written in another
language, which keeps it from sharing a helper with the product by accident.

## What a fault may excuse

The obvious judge trusts the product's evidence: an outcome may differ from `simulate` if it is
absent or its batch lists missing slots. That judge passes a product that calls overload a pause, or
goes off air for no reason. Ours derives every excuse from the log of faults alone, and holds the
rest to exact equality. The one exception is the length of a store outage, which the recorder
measures, and which must then be explained by faults on two members.

The price is that a miss caused by the machine is reported too. Kestrel Arena on 10 cores that were
shared with builds (load about 90) missed 750,807 of 4.8 million outcomes. Under `setsid`, which gave
the run a scheduling group of its own, it missed none of 2.4 million on 6 cores, at a load of 100 to
360. The tests now start each trial that way.

## Options that were weighed

Only the last row was built both ways.

| Question | Chosen | Left, and why |
|---|---|---|
| Partitions | A network namespace for each node, with nftables between them, inside a user namespace | TCP proxies need a layout for each node, and cannot lose acknowledgements one way. That is exactly what exposed the third bug below. |
| Seeing acknowledgements | The collector copies them to the operator | A proxy would carry 3,000 TLS links at 1,000 hosts, and change what it measures. A host of our own would test one link. The copy is the product's word, so the killed collector's disk is then read directly. |
| Losing unsynced writes | A preloaded `fsync` that keeps a copy of each synced file, to be put back after a kill | Only delaying `fsync` shows an early answer, but not a sync that is never made. Neither reaches etcd, which does not call libc. |
| Commit before air | Proof of absence: a linearizable read, begun after the first packet, that finds no plan | Comparing the times of first sight accuses a tower that commits and airs at once after an outage. Up to 4 plans a run were seen only after they aired; those are counted apart. |
| False layers | Decode a sample again, and compare the bytes with the source files | `simulate` shares the decoder. With verification skipped, the two agree on every false layer. |
| Reading outcomes | `export`, parsed with numpy: 180 ns a row | Python's `csv` took 710 ns a row on the same 2.4 million rows. Reading only the batches would skip the merge, where absence is decided. |

Streaming 8 million rows took 2.1 s and 65 MB.

## What it found

The first 15 schedules, written from the promises, found nothing in the product. All the bugs
came from random faults, and from a rule added after looking at an excused oddity. Each has a
schedule now.

1. **A batch listed the slots that were lacking at the first try**, even if all of them then came in
   time. After both towers had been cut off, 5 of 12 hosts were `cut_off` with every layer decoded,
   and `explain` contradicted the record. Schedule: `towers_cut_from_hosts`.
2. **A late witness made a cut.** When the air came back 0.19 s before a deadline, the hosts that
   fetched in time were taken as proof that the others had been cut off. `explain` also disagreed with
   phones that had used those late slots. Schedule: `towers_back_at_the_deadline`, which showed it in
   1 of 4 tries before the fix and 0 of 8 after.
3. **A host muted one way counted against the share.** Its parents' heartbeats still arrived, so it
   thought that they were within reach. One such host of four made the verdict `broken`. The small
   crowd hid this, because at 80 kB/s TCP mostly went on without acknowledgements until the link timed
   out. It showed as 4,013 `feed` outcomes in a Kestrel run that no rule objected to, since any fault
   on a host excused a lower layer. Hence the rule that a plain absence is no miss. Schedule:
   `hosts_cut_one_way`, which failed 4 of 6 times before the fix and 0 of 8 after.

After the fixes, six reckless runs of 300 segments, with 2,768 faults in all, violated no rule.

One more showed only on 2 cores. When all eight first-tier relays go at once (`first_tier`), 28 hosts
rise from 0.26 to 1.2 CPU-seconds a second as they dial spares, and the towers beside them drop slots
as late. On shared pairs of cores the schedule failed 5 of 6 times. With the hosts started at nice 5,
in the same minute, it failed 0 of 6, so a host now lowers itself to nice 5.

## A bad network without netem

The feed collapsed on lossy links between real machines, and the lab could not show it: the kernel
has no netem, and nftables' `queue` is missing too. It does have `numgen random`, `dup` and TUN.

| Need | Means |
|---|---|
| Loss, blocked UDP, a black hole for long datagrams | nftables rules where the namespaces meet |
| Duplication | nftables' `dup` |
| Delay and reordering | A mark routes the packet to a TUN device, where 60 lines of C hold it. A second line, 10 ms longer, reorders. |

A veth passes a whole burst of segments on as one packet, so a rule would lose a bundle with all its
repair packets at once. `gso_max_segs 1` makes the sender split it first. As a calibration, 10,000
datagrams were sent in bursts of ten, with 5% loss, 2% duplication, 10% reordering and 10 ms of delay.
498 were lost and 179 came twice, and 990 took 20 ms. Under a cut, none arrived.

The collapse then showed on one machine. Kestrel Arena, 24 hosts, 20 segments, 1% loss and 10 ms each
way:

| Feed | Outcomes lost, of 800,000 | A slot's way: median, 99% |
|---|---|---|
| TCP | 719,587 | 1,424, 1,952 ms |
| Datagrams with repair packets | 0 | 52, 71 ms |

Without the delay, TCP lost nothing on 6 hosts. So loss alone would have passed the old feed, and a
long run should take both options.

With datagrams and 4,000 phones, calm runs at 5%, 12% and 18% loss changed no outcome, and four runs
of 120 segments under random faults at 1% and 5% broke no rule. At 25% a store member and the towers
were not ready within 20 s.

## What `cut_off` must mean

The definition is that the host could reach neither a tower nor a relay with those slots, that others
heard them, and that the decode has no say. The judge had been looser on both sides. Any cut from one
tower excused a host for as long as it lasted, and a cut had to cover a segment from its first slot to
its deadline before a loss was held against the product. Now:

- A cut that takes half of the time for decoding answers for whatever is lost. If slow phones would be
  absent then, fast ones must be too, so a host that heard nobody from the segment's start is absent
  even where every layer came through.
- `cut_off` needs a cut from a tower and from relays, a tower that others could hear, and a segment
  that ended before the links can have mended. It holds for all of a host's phones or for none.

| Schedule | Before the evidence was changed | After |
|---|---|---|
| `cuts_with_a_short_deadline` | Failed 3 of 3 | 0 of 3 |
| `cuts_heal_at_the_deadline` | Failed 1 of 2 | 0 of 5 |
| `late_after_silent_towers` | Passed | Passes |

The third does not provoke the old fault. Of seven other shapes one did, by leaving the towers to a
single leaf of the tree, but there it is open to argument whether the rest are cut off. The feed's own
tests cover the case with a model.

The first change of the evidence counted a real cut against the share for 3 s, if it began while the
towers were silent. `cut_while_towers_are_silent` holds the fix for that. Separate machines showed one
more: when the whole first tier was cut off on a slow network, every witness was late from its own
failover, and so none counted. The lab showed it in 6 of 6 runs with 40 ms each way, in none of 6 with
20 ms, and in none of 6 after the fix (`first_tier_cut_from_afar`).

One case stays wrong. With 200 ms segments and deadlines, a cut of 0.47 s that covered a whole segment
made 179 phones `feed` and the verdict `broken`, because proof takes longer than the cut. A cut of
0.45 s with a deadline of 400 ms changed one outcome. The judge reports both. The schedule with the
short deadline had such cuts at first, and now has none below 1.1 s, so the tests do not cover them. At
the default deadline, 240 cuts of 0.5 to 1.6 s, half of them on a lossy network, broke no rule.

## A stall without a stopwatch

With the first tier cut from the towers alone, relays vouched for each other in a ring, and the feed
stalled every 1.5 s. The default deadline hides that, and a test may not assert on delays. A deadline
of 400 ms turned the stalls into lost outcomes, but the first failover then failed the mended feed too,
in most runs on two shared cores. Segments of 2.2 s give that failover time and still meet later
stalls: `first_tier_cut_from_towers` fails 6 of 6 times before the fix, and 0 of 24 after it on two
shared cores.

## Where the checker was wrong

- Its forged datagrams at first missed a planted bug that believed any tag. Random bytes were taken
  for a huge sequence number, all later datagrams looked old, and the link was safe on TCP before a
  flipped bit could do harm. The crude forgeries now wait, and the bug was caught 4 times of 4.
- It accused a receiver of a late decode when a kill had ended its pause, and its successor had
  decoded in time.
- It accused the collectors of losing 14 reports after random faults had destroyed the host's disk
  and then all three of theirs within 3 s. The judge now excuses that.
- It accused the store of forgetting 45 plans after all three of its disks went within 2.2 s. The dice
  now take those disks one at a time. The judge stays strict, because an excuse there could also
  cover the very trap that it exists to catch.
- Its own unit test showed that a receiver's kill excused a segment whose deadline had passed.
- Two planted bugs at first crashed it instead of being caught: with no stored plan `explain` fails,
  and the judge took that for its own error.

## The first tier on two cores

`first_tier` has 28 hosts fail over at once, and is at the edge of what two shared cores can do. We
pinned it to two cores beside one other trial, while the machine's other cores ran the same:

| Beside | Trials with a violation, 0.1.0 | 0.2.0 |
|---|---|---|
| Its twin over TCP, in lockstep | 6 of 6 | 6 of 6 |
| `first_tier_cut_from_towers` | 6 of 7 | 5 of 7 |

The twin then ran alone, and the schedule itself is unchanged. With only the five schedules of the first
tier on a pair of cores, it then passed twice and failed once, by three outcomes. In 4 of the 30 lockstep
trials, over five builds of which one was 0.1.0, a starved host also passed for `cut_off`: no tower had
answered it within the 250 ms that prove a cut when every link is closed. Neither is mended.

The whole suite on two cores, while the other cores were busy for its first minutes, failed 2 of 69:
`first_tier` again, and `random_2`, where a host that nobody had paused was `paused` for a segment just
as it restarted a killed receiver. We suspect the new wait for a starting receiver, and have not traced
it. Both passed in one later run on an idle machine, which does not clear them.
[lead.md](lead.md#the-two-failures-on-two-cores) tells how they were followed up.

## The judge asks who could hear whom

On 30 machines, 0.3.0 gave a false `kept` in three ways, and the judge had a share in that. It read each row of the log
by itself: a host's pause excused `paused`, whatever the towers did meanwhile, and a cut from the towers and the relays
excused `cut_off`, whoever else the host could hear. It also erred the other way. A rack's cut had to be logged at the
rack, and two cuts that the lead covers one at a time were held to cost nothing in a row.

| Option, compared on paper | Why not |
|---|---|
| A clause for each pair of faults | That is how the product came by its three flags. |
| Take the batches' own excuses, and check the verdict's use of them | It would pass a host that claims a cut wrongly. |
| **Between any two edges of the log, work out the graph of links, and state the rules on that** | Chosen: `judge/links.py`. |

The judge keeps three answers apart: absence is forbidden, allowed, or demanded. It demands absence only where no other
fault came within 3 s of a tower, a collector and the link between them. Elsewhere a present phone is right too, and its
losses are past the limits of promise 3.

The judge's own property test found a hole in its first version. With the back end cut from both of two hosts, a pause
of 1.1 s left the other host alone, and so allowed it to be `cut_off`. Being alone must now outlast the lead as well.

| New schedules | 0.3.0 | Now |
|---|---|---|
| 5 with small faults of hosts while the back end fails | `kept` | `broken` |
| 3 with hosts cut from the feed while collectors are down, or beside a tower | `kept` | `broken` |
| A full or a hanging disk, no collectors, and a power cut | `kept` | `incomplete` |
| Three hosts that die with failing disks | `down` where they ran | `down` only after they died |
| The operator dies, and a host restarts 210 ms away | `broken`, 566 `missed` | `kept`, none |
| The operator's disk is lost; another run follows | Cannot be fetched | `kept` |
| A ledger's bit flips | The member exits for ever | `kept` |
| A commit takes longer than a segment | Never on air again | It skips, and airs some |

Each figure is from one trial. Three more schedules, of true cuts, pass on both.

Kestrel Arena at 1,050 slots, with 30,000 phones on two hosts, kept two cores 40% busy. In 300 segments it missed none of
9 million outcomes, both with the operator and with the operator killed after 31 s. That is one run of each.

### What random pairs found

We drew a fault of 4 to 7 s, mostly of the back end, and added one to three small ones. That generator was not kept:
the product's own property test covers the rules in far less time. In 147 trials and six reckless runs of 100 segments:

- **A restarted host was `down` for 2 s while it searched for a feed that had failed.** That could hide a short failure,
  and once did. It is now 1 s, and `hosts_restart_while_the_feed_fails` holds it.
- The judge demanded that dead hosts be absent where no listening host had been fed. It was wrong.
- It called a plan that had lapsed in etcd a second plan. One ledger was full and one deaf, so no tower had been told
  that it was stored, and the third was then rewound. The recorder reads etcd and not the ledgers. It now forgives that
  only for a plan that never aired, was first seen while two members were struck, and was followed by an outage.

Reading the fix found one more: a disk that hangs and then loses power also forgets the record of how far its host had
got (`hanging_disk_and_no_collectors`). Its cure, asking the feed's parents, then masked the planted bug in that record,
so `full_disk_and_no_collectors` has a host that no parent hears.

## Rivals with a spread

Rival towers had shrunk to 7 schedules, all without a spread, because `simulate --assume-independent` settles a spread of
its own. A rival that differed only in a plan's predictions would need no second simulation, but could not show a tower
that airs its own packets under the stored digest. Replaying the stored plans would not show a plan that nobody had
proposed. So `rival_simulation` builds the rival's planner from the run's stored settings, as the tower does.
Every schedule that strikes a tower or the store now has a rival, and must see differing proposals. None of them found
a fault in the commit.

## Why `towers_back_at_the_last_moment` was unsteady

It was retimed in `7519577`, `14e0e17`, `e0ecffd` and `4764321`. We ran each of those timings again on 0.3.0, seven
trials at a time on five cores.

| The towers are | Back at, in the first turn and the last | Trials that passed | `feed` outcomes |
|---|---|---|---|
| Deaf | 0.35 and 0.07 s before a block's end | 0 of 3 | 44 to 209 |
| Deaf | 0.2 s before, and 0.08 s after | 0 of 2 | 0 and 83 |
| Deaf | 0.2 s before, and 0.29 s after | 0 of 2 | 0 and 141 |
| Deaf | 0.1 s before, and 0.6 s after | 0 of 2 | 31 and 149 |
| Cut | 0.35 s before, and 0.21 s after | 2 of 2 | 1,500 and 1,620 |

No trial violated a rule. The test was wrong: it demanded `feed` outcomes and `broken` from races that the feed may win.
A deaf tower's stream goes on until TCP's window closes, so the outage was shorter than the log said, by an amount that
varied. The last timing passed only because its last three cuts outlast their blocks, which is no last moment at all. And it
did not demand the one thing that it was made for, that nobody be absent.

It has its first times again, with both kinds of cut, and demands no absence. One more cut loses slots for certain, and
carries the demand for `broken`.

A second cause is still there. While the towers are away, hosts hang up on live spares each second and dial others.
Twelve hosts then take up to 1.4 cores in bursts, and beside other trials they rightly call themselves starved, so that
`feed` becomes `missed`. Both count against the share.

## The disk

A trial left about 400 MB of etcd's preallocated logs, and the tests run all trials before they delete any. Two hundred
trials filled the disk. A trial now deletes those files as it ends, and leaves 5 to 7 MB.

## Three cores for a trial

The runner began one trial for each core. With the schedules of 0.5.0 that filled the machine for two minutes: 100 to 400 tasks waited to run,
and the hypervisor took up to 16% of the time. Two runs, both with a build and planner tests beside them, failed 3 and 15 schedules. Most failures were
misses on hosts that no fault had touched. So a trial now gets three cores. Its faults, limits, seeds and judge are unchanged. The lab takes longer, and
no longer tries a cluster on an overloaded machine by accident.

An independent check accepted the change, with three reservations. Neither run was on a quiet machine, so they do not show that three is the right number.
We did not run 0.4.0 under the same load. And in one overloaded trial of `brief_cuts_and_pauses`, a host was `cut_off` for a segment after a cut of only 1.18 s.
The load may have stretched the real silence past 1.5 s, but overload must never count as absence. [J100](../bugs/J100-overload-lengthens-a-cut.md) has its cause and its fix.

## Cohorts

The ring used to enforce the margin, so one rule covered it: no slot before its air time. [Cohorts](cohorts.md) see a block early, and
keep their own time. The judge must then show from outside that they do.

| Option | |
|---|---|
| Read each result's latency | That is the receiver's own word, and the table cannot even hold a value above the margin. |
| Have receivers publish each cohort's start, and add those up against `/proc` | The same word again. It also leaves a second try unseen. |
| **Stop a receiver among its phones for the margin and 2 ms, and count the losses in the export** | Chosen. It catches more time, a second try, and work outside the clock. |

A stop between two cohorts rightly costs nothing. The rule allows a tenth of them that, with Chernoff's bound for chance. In the first trial all 40
stops cost a cohort.

Three old checks would have gone slack unnoticed, since a small crowd does not feel a block that is most of a second late:

- A look four times a second saw any early slot, because slots were always coming. A block that is 100 ms early shows to two looks in five. The lab now also looks 5 ms before each opening.
- A deadline of 200 ms gives the feed a head start of 800 ms. So the schedules with no slack count a block that is late for its opening as lacking slots.
- A host that waits for the lower bound on run time no longer loses an outcome. The lab looks for the block 150 ms after its opening.

## The rules in detail, as of 0.6.0

### How they are checked

The **lab** gives each node a network namespace and a disk, strikes them, and logs when it did. The
**recorder** listens to both towers, reads each store member four times a second, and gets a copy of every
acknowledgement that a collector sends. The **judge** works out from the lab's log who could hear whom, and so
which phones and segments the faults can excuse. Every other outcome must equal that of `simulate`.

| Rule | What must hold | How the judge knows |
|---|---|---|
| true layers | A phone has no more layers than its channel allows, and their bytes are the source's. | It compares with `simulate`, and decodes a sample again with `explain --dump`. |
| one plan | Each segment has one plan, and both towers send the same bytes. | It compares what towers sent, members stored and hosts heard. |
| commit before sending | A plan is in the store before its first packet leaves, and stays there. | It reads the store after that packet, and again after the run. |
| no block before its opening | Receivers see no packet of a block before its [opening](cohorts.md#cohorts) on the block's clock. That clock never goes back, and is at most 0.5 s ahead. | The lab reads packets and clocks in the hosts' shared memory: four times a second, and 5 ms before each opening. |
| margin | A cohort has no more than the margin, no second try, and no work done before its clock starts. | The lab stops receivers among their phones for just over the margin. Nine stops in ten must cost a phone a layer, as far as chance allows, and none may cost over 64 phones. |
| lost air time stays lost | A tower does not send a segment whose whole air time it slept through. | The recorder would hear it. |
| isolation | A fault elsewhere changes nothing for a phone. Nor does a cut of its host, or a pause of the towers, of up to 1.2 s. | Its outcome equals the simulated one, and its host lacked no slot. With a short deadline and no spread, it had them all by the opening. |
| resume within 2 segments | A phone is right again from the second segment after its fault ended. | The same. |
| promised share | Each group keeps its promise, leaving out segments past the limits of promise 3. | It counts, and forgives only the bad luck that the simulation shares. |
| deadline | A receiver that was stopped until after a deadline has no layer of that segment. No block's clock is behind run time. | The lab stopped it, and reads the clocks. |
| absence by evidence | A phone is absent only for a fault of that kind on its own receiver or host, and from no segment with a slot that was never on air. A pause of up to 1.2 s excuses only its own turn. A host is not `down` where it ran. It is `cut_off`, with all its phones, only if it had neither the feed nor a collector while a tower or a fed host had one. A collector that is cut off from all of those is none. | The lab's log, and the nodes' addresses. |
| absence by evidence, for a lost host | It is `gone` only from blocks that reached another host and, unless it had notice, left wholly after it did. Once a block has passed with no fault near, it must be. | The same. |
| a plain absence is no miss | What a phone loses to a long pause or cut does not count against its group, unless other faults leave a doubt. A dead host has no sure miss unless the towers may have been silent. A host that cannot have had a block's last slot is absent, even if its phones decoded. | The same. |
| honest cause | A fault is never blamed on the radio or the code. Nor are a starved host and silent towers blamed on the feed. No slot is given up before its block's end. A miss is `in_doubt` only if its host was dead, paused or heard no collector, and other faults came near the witnesses or shared in the loss. | The cause of each outcome that differs from the simulated one. |
| durable reports | What a collector acknowledged is on its disk after a crash, in the export unchanged, and on two disks at the end. | It reads the disks of killed collectors. |
| counted once, honest verdict | No outcome is repeated, and the verdict's counts and word are right. | It counts the export itself. |
| recovery | No node ends by itself. The store is back within 4 s of losing one member, and within 15 s after all have returned. | The lab and the recorder watch. |
| strangers refused | No port answers without the cluster's keys, and no forged message is believed. | The lab knocks, and forges datagrams. |
| enough evidence | The recorder saw the time, packets, plans and acknowledgements. | An empty record must not pass. |

Equal proposals would hide a broken commit. So in every schedule that strikes a tower or the store, the
second tower is a *rival*: it plans as if there were no bursts, with the run's own spread. The judge compares
each segment with the simulation whose plan was stored. `kestrel_arena` also runs without a rival, whose plans
may break the promise at that budget.

The lab's cuts spare the operator, so a host that is cut off still has its clock confirmed. Cases in `tests/cases` cut that link too.
The lab cannot step a wall clock or freeze a machine with its clock, which needs separate machines. The judge
excuses no plan that was lost with all its disks. It also reports the misses that other work on the machine
causes, so start a long run under `setsid`, or on cores of its own.

### Chance

Faults, forgeries and the crowd have fixed seeds. The other draws are on record:

| Draw | Where |
|---|---|
| Each packet that a bad network lost, repeated or reordered | The trial's `draws.csv`, with the first 40 bytes after its IP header |
| etcd's leader | That member's log: `leads etcd in term 2` |
| The run's id | `run/run.json` |
| A property test's seed | Its output. `RC_PARAMS=seed=N` repeats it. |

### Running the checker

It needs a whole build, whose `layercast` is in `build` or named by `--program`, and a kernel that lets users
make namespaces and TUN devices, and has `nfnetlink_log`. It needs no root.

```sh
ctest --test-dir build -j "$(nproc)" -L promises     # every schedule and planted bug
tests/promises/check trial etcd_trap --out out/trap  # one schedule, keeping its logs
tests/promises/check planted --out out/planted       # each planted bug, built and caught
tests/promises/check random examples/kestrel-arena.toml --segments 600 --seed 7 --out out/long
tests/promises/check calm examples/kestrel-arena.toml --segments 30 --phones 4000 \
  --hosts 100 --receivers-per-host 40 --out out/wide  # no faults
```

The schedules are in `tests/promises/schedules.py`.

| They cover | Such as |
|---|---|
| Each role | Kills, pauses, and cuts in both directions or in one |
| Disks | Wiped, rewound, full, slow and hanging ones, and a flipped bit in a ledger |
| Lost machines | Hosts and a zone lost for good, with and without notice, and replacements |
| The back end | Both towers down or behind, a long store outage, a rewound member that would form a quorum, all collectors down for a minute |
| The feed | Every first-tier relay down, a rack of hosts cut off, a back end that loses its link to all hosts, a lone host |
| Faults that overlap | Pauses, cuts and restarts of hosts while the back end fails, cuts while collectors are down or share a machine, a crash with a full disk |
| The operator | Its death, the loss of its disk, and another run before the first is fetched |
| Cohorts | Receivers stopped at work; kills, cuts and pauses with a margin of 50 ms |
| The rest | Modes, overload, strangers and bad networks |

`random` and `calm` take `--set` as `run` does, and have a rival tower with `--rival-towers`.
`random` stays within the limits of promise 3 unless it is `--reckless`. With `--entangled`, each fault of a host gets a second near one of its edges, which may cut only some
peers, and the operator dies. A host's wiped or rewound
disk leaves a gap, so use `--without wipe rewind` for a run that should end `kept`. Beside
`findings.json` it writes `faults.csv` and `usage.csv`. That has each node's memory and disk, and the
own memory of each host's largest receiver, every 30 s.

### A bad network

These options of `random` and `calm` hold for every packet between two nodes, from before the nodes
start. They excuse no phone. The operator and the recorder are spared.

| Option | Each packet, each way |
|---|---|
| `--loss 0.01` | Is lost with this chance |
| `--delay-ms 10` | Takes this long |
| `--reordering 0.05` | Takes 10 ms longer with this chance |
| `--duplication 0.02` | Has a copy, which is not delayed, with this chance |

With any of them, packets are at most 1,500 bytes long and cross one by one. Schedules can also block
UDP or drop long datagrams, and `random` blocks a node's UDP now and then. The findings count the
bytes that reached the hosts in datagrams and over TCP.

### Planted bugs

Each is a patch in `tests/promises/planted`. The tests compile the one file that it changes, link that
into a copy of the programs, and require the judge to catch it. Each must also fail the unit test that `bugs.py` names,
which `test_planted_quickly.py` checks without a trial.

| Bug | Schedule | Rule that catches it |
|---|---|---|
| Verification is skipped | `corruption` | true layers |
| A plan is sent although the store does not answer | `towers_cut_from_store` | commit before sending |
| A bundle is sent 2 s before its commit | `partial_coverage` | commit before sending |
| A block is released 20 ms early | `partial_coverage` | no block before its opening |
| Missing slots are given up at the opening | `towers_pause_past_the_lead` | honest cause |
| An early opening comes out of the lead | `head_start_beyond_the_lead` | isolation |
| A cohort gets one and a half margins | `cohorts_stopped` | margin |
| A late cohort is played again | `cohorts_stopped` | margin |
| A plan is overwritten | `towers` | one plan |
| The store is rebuilt from one ledger alone | `etcd_trap` | commit before sending |
| A ledger that cannot be opened is not set aside | `ledger_bits_flip` | recovery |
| A tower that is behind never skips | `towers_fall_behind` | The schedule: no segment gets on air again |
| A tower commits one plan at a time | `slow_store` | The schedule: segments go off air |
| A new run deletes the last one's plans | `two_runs` | true layers |
| A late decode is called on time | `receivers` | deadline |
| A block's clock follows the lower bound | `operator_dies` | deadline |
| Blocks wait for the lower bound | `operator_dies` | The schedule: a whole block is not in the ring 150 ms after its opening |
| An acknowledgement precedes the sync | `collectors` | durable reports |
| One batch is counted twice | `corruption` | counted once |
| Overload is called absence | `overload` | absence by evidence |
| A brief pause excuses missing slots | `small_faults_while_the_feed_fails` | absence by evidence |
| A dead host is absent although nothing was on air | `small_faults_while_towers_are_dead` | absence by evidence |
| So is one that was paused or cut off | `whole_blocks_away_while_towers_are_dead` | absence by evidence |
| A host that the collectors hear is gone | `replacement_finds_no_feed` | absence by evidence |
| Dead collectors prove a cut | `feed_cut_with_all_collectors_out` | absence by evidence |
| A collector on a tower's machine proves a cut | `feed_cut_with_a_collector_beside_a_tower` | absence by evidence |
| Reports that a full disk lost count as `down` | `failing_disks_cut_from_the_collectors` | absence by evidence |
| A disk that hung is believed about when its host died | `failing_disks_cut_from_the_collectors` | absence by evidence |
| A datagram with a wrong tag is believed | `forgeries_come_first` | strangers refused |

### On separate machines

Start the recorder before the run, on a machine that no fault will strike and that has the
operator's keys. It needs `protoc`, and Python's numpy, protobuf, xxhash and zstandard.

```sh
tests/promises/check record cluster history & recorder=$!
layercast run match.toml --cluster cluster --out run
kill $recorder; wait $recorder      # while the nodes still run: it reads their final state
layercast simulate match.toml --out simulation
tests/promises/check judge run history simulation --faults faults.csv --slack 0.5
```

To have a rival, start `tower-2` with `--assume-independent`. After the run, `build/rival_simulation run rival`
simulates its plans, and the judge takes `rival` after `simulation`. If the operator is struck, fetch the run with
[`report --cluster`](fetching-runs.md#fetch-a-run) before the recorder ends.

`faults.csv` has a row for each node that was struck. A cut may be logged at either end, and needs a row for each
node of a machine. Times are the recorder's Unix seconds, and `--slack` says how far they may be off. Only the lab can
look into a host's memory, so the rules on a block's clock are not checked here.

```csv
node,kind,start,end,peers
tower-1,kill,1799105274.2,1799105280.9,
host-7,cut,1799105301.0,1799105306.5,tower store-2
host-9/0,pause,1799105310.4,1799105312.0,
```

| Column | Meaning |
|---|---|
| `node` | A node, `operator`, or `machine` for a [stall](machine-stalls.md#stalls-of-the-machine). `host-9/0` is that host's first receiver, `host-9/*` all of them, and `host-9/host` its own process alone. |
| `kind` | `kill`, `power`, `wipe`, `notice` (SIGTERM and a wipe), `rewind` or `flip` (a bit of its databases); `pause`; `cut`, `mute` (what it sends is lost) or `deaf`; `full`, `slow`, `stall` or `cold` (its disk; the last slows the first read of each video file); `starve` (its CPU). `clock`, `stranger` and `no_udp` excuse nothing. |
| `end` | When it was started again, resumed or healed. Empty for never. |
| `peers` | Optional. The nodes or roles on the other side of a cut. Empty for all. |

## Later rules, as of 6444f18c

- The schedules named `stand_ins_*` run with `--stand-ins always`, which `random` and `calm` take too. The judge then holds a guest to its stand-in's faults, and counts the phones
  that are out for too long, move without need or do not go home.
- A stall of the machine excuses nothing in a case. The lab cannot step a wall clock, or freeze a machine with its clock.
- `check match full` has 200 hosts that get lost and replaced, and needs 32 cores. `check match many` has 144 hosts and a cut that heals slowly, and needs 18.
- `build/bench/simulate_part` shares a large simulation among machines.
