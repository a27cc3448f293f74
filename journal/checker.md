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
The load may have stretched the real silence past 1.5 s, but overload must never count as absence. [J100](bugs/J100-overload-lengthens-a-cut.md) has its cause and its fix.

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
