# Sending the feed ahead of the air

## The problem

In 0.2.0 a slot left the tower at its air time, so the simulator's own network raced the phones'
deadline. [feed.md](feed.md) and [absence.md](absence.md) tell what that race cost: 23 timings, a rule of
witnesses, and still a failover that took about as long as the default deadline. Spreading was about to
leave a quarter of that deadline. So towers now send 2 s early, and hosts release each slot at its air time.

## Choices

Unless figures are given, these were compared on paper.

**What a bundle holds.** A frame's slots belong to two or more segments. Bundles in the order of the air
would mix segments, and one without a plan would leave holes inside bundles, which the two towers might
fill differently. We send block after block instead, at the pace of a run with no spread. A spread only
delays a slot, so each still leaves at least 2 s early. The feed then needs to know of the spread in two
places alone: when a slot is too late to send, and when to release it.

**When a slot is missing.** Receivers used to wait for late slots, play, and play again. We could have
made a slot final at its own air time, or at the deadline. The first wastes up to a segment of slack, which
a restarted host needs. The second keeps the replays. A slot is final at the end of its block, and a block
is released in order, so what a receiver sees is always a final prefix. Early decoding needs just that.

**A short `plan_ahead`.** The plan was to shrink the lead with it. But a lead under 1.5 s loses slots to
cuts too short to prove, which brings back the batches that wait for evidence. Towers commit at least 2.4 s
ahead instead. The lead shrinks only for memory.

**Catching up.** A tower that was paused has a backlog, and datagrams have no congestion control. It sends
at twice the air's speed. Any speed above 1 loses nothing more.

**A cut of 1.2 s.** TCP's retransmissions come at about 0.3, 0.8 and 1.8 s, and a lost SYN waits 1 s, so
waiting for the old link leaves next to nothing of the lead. A host with no useful candidate drops its
silent links, and a link that has closed dials every 150 ms. On real machines the latest slot after such
a cut came 1,776 ms after it was due with 24 hosts, and 1,872 ms with 80. That is little slack: a cut of
1.4 s would sometimes cost slots.

## Telling a cut from silent towers

A tower's record says what was sent, and a host's own says whether it heard anybody. Three things were
not in the first sketch.

- **Towers cut off from the hosts alone** still reach the collectors, and vouch for every slot. Every host
  would have been `cut_off`. So a host that hears two collectors is never cut off, and the cause is `feed`.
  One collector would not do: it may share the host's machine.
- **A tower learns late that it is cut off.** So it vouches for a slot only once it has heard somebody
  after sending it.
- **A host as a voucher.** At first any host that had a slot vouched for it. The schedule `silent_towers`
  then blamed 660 outcomes on the feed: the towers came back from a cut just before a block's end, and one
  host got the slots in time. Hosts and towers now vouch only with half the lead to spare. That went too
  far for hosts that were cut off anyway, 180 of whose outcomes then counted as `off_air` in
  `cut_while_towers_are_silent`. For them it is enough that some host had the slots.

Starvation and a cut both sound like silence. They differ in whether the host sat idle, which
`schedstat` tells. A host beside 150 busy loops on one core had 2,216 outcomes `missed`, and none `feed`
or absent.

### The back end loses its uplink

The first of those three fixes cured one case and not its kind. An independent check cut the towers, the
store and the collectors together from the hosts for 10 s. No fault touched a host and none got a slot,
yet all 12 were `cut_off` for 7 segments, and the verdict was `kept` with 43.75% absent. 0.2.0 had said
`broken`. The towers vouched because they heard the store, and a relay with no new slots counted as
silence, so that a rack cut off together would be absent. Our judge saw it at once, with 5,040 violations,
but no schedule had cut the collectors off along with the towers.

| Option, compared on paper | Why not |
|---|---|
| Any relay breaks the silence | A rack that is cut off would count against the share. |
| A tower vouches only while a host hears it | The only host of a run could never be cut off. |
| Nobody is absent if all hosts say they were cut off | The same, and one dead or paused host would defeat it. |
| **The towers' record excuses only a host that heard no relay. One that heard some needs a witness.** | Chosen. |

From inside, a cut rack and a lost uplink are the same. They differ only in whether somebody else had the
slots. That witness must not have lagged, or the first host to catch up after the uplink's return would
excuse the rest. The price is that a rack counts as `feed` where no host outside had the slots in good time.
A host with no live relay to hear still cannot tell the back end's cut from its own.

## The clock's doubt now costs twice

A slot is released by the lower bound and the deadline judged by the upper, so the whole doubt comes out
of the time to decode. Each relay added a round trip to it. We had not seen that coming, and the first run
on real machines showed it. With a round trip of 40 ms and `deadline_ms = 200`:

| Hosts learn the time from | Tiers | Verified decode after the segment's end: median, 99% |
|---|---|---|
| Their parents | 2 | 96, 132 ms |
| The operator too (`14e0e17`) | 3 | 51, 69 ms |

A fourth tier would have had no time at all. The price is one more link from the operator to each host.

## Datagrams still pay

With seconds to spare we hoped to delete them. The rival is the same build with `allow_datagrams` doing
nothing: `lead-tcp.patch`. Kestrel Arena at 2,500 slots, 24 hosts, `deadline_ms = 200`, one run each.

| Where | Round trip, loss | Stream | Outcomes lost | Delay in ms: median, 99% | A relay's core |
|---|---|---|---|---|---|
| The lab, 40,000 outcomes | 20 ms, 2% | TCP | 30,526 | 2,112, 2,976 | |
| | | Datagrams | 0 | 70, 128 | |
| | 40 ms, 2% | TCP | 27,109 | 1,680, 2,976 | |
| | | Datagrams | 0 | 121, 192 | |
| One-core machines, calm | 40 ms, 2% | TCP | 456 of 120,000, `missed` | 206, 680 | 78% |
| | | Datagrams | 0 of 80,000 | 128, 132 | 10 and 20% |
| The same, with relays struck | | TCP | 62 `missed`, 15 `feed` | 200, 2,080 | |
| | | Datagrams | 0 | 110, 2,000 | |

On these machines the lead did stop the collapse that [datagrams.md](datagrams.md) describes. But TCP
still filled the relays, whose receivers then missed the short deadline. In the lab it carried about a third of
the stream; we did not find out why it fares so much worse there. Datagrams stay.

## The two failures on two cores

**`first_tier`.** We sampled every process's CPU five times a second. When the first tier died, 20 hosts
each dialled six relays and both towers, and those handshakes filled both cores for 0.6 s. When it
returned, they were busy for over a second. `libcrypto` had 29% of all the trial's samples. Receivers at
nice 19 got next to nothing meanwhile, and 78 outcomes were `missed` even with the trial alone.

- Hosts now search in steps (`8da7733`): hosts 9 to 16 dial the towers, and the others two of those. The
  first burst fell to one sample of 0.2 s. In the model of 1,000 hosts, losing the lowest 100 delays a slot
  by 1.2 s.
- Nice 19 suits 40 receivers to a host, and is needless for two. Receivers now weigh, together, as much as
  their host (`e0ecffd`).

Two trials at a time on a pair of cores, 3 of 47 schedules had `missed` outcomes before these changes. None
had in two passes after them, on a busy machine. We discarded a pass between those two: the virtual machine
was frozen for seconds in the middle of it, and hosts rightly said that they had stood still.

**The false `paused` in `random_2`.** We could not make it happen again: the release restarted about 1,000
receivers on two cores, half of them beside twelve busy loops, and no host stood still. So the very wait
is unknown. But reading showed a whole kind of them. The host's loop took any time off the CPU and out of a
run queue for a pause, and a restart is when it forks and writes to its log, both of which can wait in the
kernel. A test that holds the loop up in `fork()` had even required `paused`. A pause stops every thread, so
a thread that only sleeps now has to confirm it (`6894e89`). That also did away with the naps in which the
host waited for a new receiver.

## The checker

It used to take run time 0 from the first packet, and now asks the towers for the time. A slot that is
released early changes no outcome, so the lab looks for packet headers in the hosts' shared memory. In
the discarded pass that rule also fired, by up to 8 ms and, in the trial that we looked into, by the same
amount on every host. The hosts' logs agreed with the recorder, so we suspect the lab's single reading of the
wall clock at its start. It now takes the best of a hundred. We could not make it happen again.

Planted bugs took a build of the whole tree, so the tests only checked that the patches applied. Each now
compiles its one file with the build's own command, and is linked in ahead of the libraries. All eleven
are built and caught in a minute on 16 cores.

## Measurements from before 0.6.0 was finished

### Measured

Release 0.3.0 ran Kestrel Arena on 86 virtual machines, of which 80 were hosts of one core and 40 receivers, in three
tiers. Every machine delayed its packets by 20 ms and lost 2% of them, at an MTU of 1,500 bytes. Each run
was made once, and [judged](checker.md#on-separate-machines) against `simulate` with no rule violated.

| Run | Faults | Outcomes that differed from `simulate` |
|---|---|---|
| 2,500 slots, `deadline_ms = 200`, `spread_ms = 0`, 8,000 phones, 58 segments | A relay paused and one killed; the first tier paused, then killed; both towers paused for 1.2 s, three times | Only `paused` and `down`, on the hosts that were struck |
| | Both towers paused for 4.5 s | `off_air`, in three segments |
| The same, 30 segments | Five cuts of 1.2 s, each of five to eight hosts | None. The latest slot came 1,872 ms after it was due to be sent. |
| 1,050 slots, `spread_ms = 750`, 40,000 phones, 24 segments | A tower and a relay killed, and a host cut off for 6 s | Only `down` and `cut_off`, on those two hosts. The verdict was `kept`. |

The median slot took 87 ms to reach a host, by the host's upper bound.

## The rules in detail, as of 0.6.0

### The head start

Phones are played in [cohorts](cohorts.md#cohorts), from a block's opening to its deadline. If `deadline_ms` is below
`segment_ms`, blocks open earlier by the difference. Commits, sending and a run's start then run ahead by that much more than
this page says, so faults cost no more. With segments of 60 s and a deadline of 1 s, a run takes a minute to go on air.

### Starting a run

Nodes may start in any order and outlive many runs.

1. The operator writes the run's settings to the store, where the towers find them.
2. Each tower commits its first plans. Hosts get the settings from their feed parents.
3. When the nodes are ready, the operator says when run time 0 is. On a cluster that is at least 2.2 s
   ahead.

After the last segment, towers and relays go on serving the settings and the time, so a host that
returns late can still report.

### Towers

A packet is a pure function of the stored plan, the video and its slot, so the towers need no leader
and one can die in mid-segment without a gap. Each segment passes four steps:

| Step | When | If it fails |
|---|---|---|
| Check the files against the run's hashes, plan, and commit to the store | `plan_ahead` segments early, and at least 2.4 s | Tried again until its block has ended |
| Sync the stored plan to `plans.db` | At once | Tried again. Nothing is sent that the disk lacks. |
| Check the video against the plan, and encode | A segment before it is sent | It is tried again every second, and slots whose time passes stay off air |
| Send | The lead before each bundle's air time, or as soon after that as it can | A bundle whose air time has come is dropped |

A *bundle* is 20 ms of one segment's slots, or 256 kB if that is less. An idle slot travels as an empty
packet. Blocks are sent one after another, as if there were no spread, so a slot that is spread into the
next frame leaves more than 2 s early. A tower that is behind catches up at twice the air's speed, in the order of air time.

`run` puts a hash of every file of the video into the settings. A tower neither plans nor sends from a file that differs.
It names the file, and tries it again every second.

A tower signs the settings that it gets from the store, and no node takes settings from another without a tower's
signature. So a restarted tower can take them from its disk, the store, the other tower or a host. It sends the
plans on its disk even while the store is down, and proposes them again when it is back. If the store
then answers with another plan, it stops sending that segment. An old, empty or damaged disk can cost
air time, but holds nothing that the store did not confirm.
