# Absence: evidence in a segment's turn

What this page says of cuts and witnesses is 0.2.0's rule. [lead.md](lead.md) and then [excuses.md](excuses.md)
tell what replaced it, and why receivers no longer watch for gaps.

## The problem

An absent phone does not count against the 99%, so absence is the easiest way to fake a kept promise.
It must rest on evidence and never on how the decode went, and overload must never pass for it.

## Which segments does a fault excuse?

| Rule | Why not |
|---|---|
| Those that have no result | It depends on the decode. A receiver that is too slow and also gets killed is excused for exactly its misses. |
| Those whose time from end of air to deadline the fault touches | With 50 ms segments and a deadline of 1 s, a 2 ms restart makes 20 segments absent, and "resumes within 2" can no longer be read from the outcomes. |
| **Those whose turn the fault touches** | Chosen. |

A turn is that same time, cut off where the next segment's begins, so an instant lies in one turn at
most. These three were compared on paper, not built.

The price is paid both ways. A phone that had decoded before its receiver was killed is absent all
the same, and keeps its layer. A phone that was still waiting for late slots after its turn, and was
then paused until the deadline, is `missed`. We accepted the second because it errs against the
promise.

A receiver that crashes by itself loses the results of that turn, even good ones. A process that has
broken may have written anything first.

## Telling a pause from overload

A thread that is short of CPU is always either running or in a run queue, and `schedstat` counts both.
What is left of the elapsed time, less chosen sleep, is a gap. Four things were not obvious.

- **The run-queue count is brought up to date only when the thread gets a CPU.** Read from outside, a
  starved receiver looks frozen. So each process reads only its own.
- **A frozen receiver cannot report, and the batch does not wait.** At the seal the host looks at any
  receiver that has not yet given the segment up, 250 ms past its deadline. In state R it is starved,
  and in any other it stands still. It looks again afterwards, in case it caught up in between.
- **Starting a child blocks until the child has had a CPU.** That is overload which shows as sleep,
  so the host excuses it. At first it excused the whole call, and with it any pause that began
  there. Now it waits in naps of 10 ms and excuses only those. Excusing the child's own `schedstat`
  was the other idea, but a child that waits for its program's pages is in neither count.
- **Time stolen by a hypervisor is in neither count.** A gap must therefore outweigh the busy time
  around it. We reasoned this and could not provoke it.

With 160 and with 2,000 receivers at about twice the load that two cores carry (`receivers.md`), ten
runs gave 13.3 million `missed` outcomes and none absent.

The tests stand in for a cgroup freezer with a stop signal that the host is not told of, and for a
frozen host with a sleep on its thread.

## What went wrong

The first version reported the slots that were missing at a receiver's first try. We thought that the
safe side, since it only exempted more outcomes from comparison with `simulate`. The promise checker
showed otherwise within a quarter of an hour. With both towers cut off until 0.7 s before a deadline,
every host fetched every slot in time and every phone had its full layer, yet 5 of 12 hosts were
`cut_off`: they had "missed" slots that others heard, while out of reach. `explain` replayed the same
phones to layer 0.

A batch now lists what the final plays went without, and isolation was then asked only about slots that
never came. To make that exact, phones whose channel corrupts packets are played again even after a success,
because a late slot can spoil them as it would have on time.

Writing the test for a 500-segment pause showed one more case. A virtual machine that is frozen with
its clock sees no gap at all, only a leap in run time when the feed next tells it. The leap is now
evidence too.

## Cuts, a second time

The first release had three wrong answers about cuts. Each trial below ran once under the promise
checker, on one machine with 4 hosts, on the release (74aee59) and on the fix (37c2c81).

### A cut that heals just before a deadline

The 90-minute match had 8,365 `feed` outcomes. They lay in three batches, and a run on VMs had 177 in
one more. All four were alike: every slot had come, the latest 1.86 to 1.92 s after its air time, and
the receivers were still decoding at the deadline. No refill was partial. As no slot "never came", the
host did not even ask about isolation.

| Ask about the slots that | Why not |
|---|---|
| The phones went without | A slow receiver is excused and a fast one is not, on the same feed. |
| Had not come by some margin before the deadline | The margin is the time to decode, which depends on the load. |
| **Were overdue: had not come when receivers may stop waiting** | Chosen. No other slot can cause `feed`, and only the feed decides it. |

This is close to the rule that had made 5 of 12 hosts `cut_off` above. It is safe now only because the
verdict has since learnt to doubt its witnesses.

| 15 cuts of 1.85 to 2.34 s, 400,000 phones | `feed` | `cut_off` |
|---|---|---|
| Release | 93,627 | 2,600,000 |
| Fix | 0 | 3,500,000 |

The price is plain: most of the newly absent phones had decoded. With 60,000 phones the release showed
no `feed` at all, which is why the small schedules had never found it.

Isolation used to need *all* the slots to lie in the cut. Now one overdue slot does, since the slots
aired just after a cut queue behind the refill, and a datagram lost just before it cannot be fetched.
For the same reason a spell is dated back to the first hole that the host asked for in vain.

### Short deadlines

Proof of a silent cut takes about 0.9 s, and a batch was sealed 250 ms after the deadline.

| Option | Why not |
|---|---|
| Prove it sooner | A slow link would pass for a cut. |
| Put the proof in a later batch | The last segments have none, and each reader must look ahead by up to thousands of segments. |
| **Fix the outcomes on time, and keep the batch until the feed can tell** | Chosen. A host that is cut off cannot send it anyway. |

These were compared on paper. The price is that a host killed while it keeps a batch is `down` for that
segment too. With 200 ms segments and deadlines, seven cuts gave 1,850 `feed` outcomes on the release,
537 of them in segments that a cut covered wholly, and none with the fix.

### A host that finds the towers late

Six silences of both towers with 20 real hosts never made one late enough. The tree model did, with a
third or more of the hosts dead: in 6 of 570 trials the last host found the towers more than a second
after the first, and once 2.3 s after. It hears only relays as lost as itself, and waits for its turn
to try the towers. From its own side that is exactly a partition, so no rule within one host can tell.

| Option | Why not |
|---|---|
| Count slots only up to the last failed try of the towers | Sound, but a real partition would lose up to its last 8 s. |
| Count no cut that began while the air was silent | A cut of a minute would count against the share throughout. |
| Accept no witness that has had an outage | When the first tier is cut off, every other host has a short one. |
| **A witness's outage explains others for a time that grows with its length** | Chosen. |

The times come from the feed's own: 8 s between turns at the towers, 1 s until TCP dials again, and 3
s to give up a stale link. We first allowed 0.6 s plus eight times the witness's outage. On an
overloaded machine the witnesses of a first-tier cut took up to 0.7 s to reach the towers, and a host
that was cut for 2.9 s counted as `feed`. An outage that short ends before anyone starts taking turns,
so it now explains far less. In those 570 trials, and in 1,293 more with silences of 0.3 to 1.2 s,
every host's outage of 240 ms or more was explained by every other's.

It is a bound on recovery and no proof, and it errs against the promise for a real cut that ends soon
after the silence. Batches of the first release list no outages, so they are judged as before.

The first version judged an outage by how far it had got when its batch was sealed. The checker at once
had three hosts, cut for over 15 s, whose first segment after the towers' return counted as `feed`.
Keeping the batch until the outage was 10 s old would have let a kill turn 10 s of `off_air` into
`down`. So the verdict reads one later segment instead, and only where a witness had an outage.

### The first tier, on a slow network

The independent check on real machines cut the whole first tier off, at a round trip of 40 ms. Four of
its hosts had 205 `feed` outcomes. There were three causes, and the checker's lab showed each at 80 ms:

- The release's rule that a witness must have been prompt was still in force, and every witness had
  itself taken 650 ms to get round the cut. Outages do that rule's job better. It now serves only
  batches that list none.
- Hosts of the first tier that were cut off together heard each other, and were allowed 10 s as if they
  took turns at the towers. They never take turns, and their outages now say so.
- The witnesses had a second outage, 1.5 s after the first. Each read a tower, saw that its neighbour
  did too, and left the tower for that neighbour, all at once. That had been in the feed from the
  start, costing only delay. Letting only a lower host relieve another was not enough, since a lower
  relay may be fed by that very host. Now a heartbeat says when a way comes from a spare tower, and
  such a way relieves nobody. With the first tier of 15 hosts cut from the towers for 11 s, at 40 ms
  and 1% loss, each host changed its source 4 to 8 times, against 12 to 30 before either change.

One of the four hosts stayed `feed` after all that. It was killed 9 s later, and the one later segment
that the verdict read belonged to its next incarnation. The verdict now reads up to ten.

The next check found the opposite error: eight hosts that nobody had cut were `cut_off` for a segment.
The first tier had gone just as that segment ended. Those eight lacked its last bundle and took 680 ms
to find a way, and the others had just caught it. A batch listed only the outages that had cost its own
segment a slot, so the witnesses kept quiet about the one that they shared. A batch now lists all that
its host knows of when it is sealed. [feed.md](feed.md#losing-the-whole-first-tier) has the 680 ms.

That fix was too wide, as the check after it found: a witness's outage that began a second after a real
cut now explained that cut. One that begins after the segment counts only within 0.5 s of ours.

### What is left

A cut shorter than its proof is never proven. With 200 ms segments and deadlines, the checker cut a
host for 470 ms and got 179 `feed` outcomes. A first-tier host has nobody more to try and could claim
isolation after 240 ms of silence. We left it: the 600 ms are the margin between hosts that notice a
short stall of the towers and witnesses that just fail to, and any limit leaves a shorter cut unproven.

## The rules in detail, as of 0.6.0

### Absence

The host seals one batch for each segment, 250 ms after its turn. If a phone that may be present is still decoding
then, it waits until 250 ms after the deadline. If such a phone is not done when the turn ends, or its receiver has failed, a crash
from then on leaves the segment unreported. At the end of a run it
seals the last ones as soon as every phone has its outcome and [the time is confirmed](confirmed-deadlines.md#confirmed-deadlines), or 250 ms later.

A segment's *turn* ends at its deadline or at the end of the next block, whichever comes first. It is as
long as `deadline_ms` or `segment_ms`, whichever is less, so a spread does not widen it. For a pause,
`deadline_ms` counts as at least 1 s, since under a short deadline phones are played before the frame ends.
Phones are absent from a segment if evidence falls in its turn, whatever they
decoded. So one kill makes a receiver's phones absent from one segment, or two at a boundary. Where the
host lacked slots, [the verdict](excuses.md#missing-slots) decides instead.

| Evidence | Outcome |
|---|---|
| The receiver was killed from outside, until its successor is ready | `down` |
| The host has just started, until all its receivers are ready | `down` |
| The receiver aborted, crashed or exited | Present, layer 0, `failed` |
| The receiver got `SIGKILL` within 3 s of an out-of-memory kill anywhere on the machine | Present; a miss is `in_doubt` |
| The receiver got a stop signal, a debugger holds it, or its control group is frozen | `paused` |
| The host stood still: it neither ran, nor waited for a CPU, nor slept by choice | `paused` |
| Either did so only outside the turn, between the block's opening and its deadline | Present; a miss is `in_doubt` |
| Run time leapt ahead of the machine's clock | `paused`, from 1 s before the last answer that agreed with the clock, or from the start of [a lapse](confirmed-deadlines.md#confirmed-deadlines) that it shared. That also holds for batches which were sealed by then. Where the turn was over before the leap showed, a miss is `in_doubt`, whatever its cause. |
| A host with a way to a tower still waited for the start at air time, as after such a freeze | Present; what it lacked then is `in_doubt` |
| No reading of the run time shows that the decode met its deadline | Layer 0; if present, `in_doubt`. If a kill or a cut kept all readings away, a phone that reached its target is `down` or `cut_off`. |
| None of these, and no result | Present, layer 0, `missed` |

- Standing still counts from a quarter of `deadline_ms`, or half of what the spread leaves of it if
  that is less, held between 50 and 250 ms. It is measured
  by `/proc/thread-self/schedstat`. On a kernel without those counts a wait for the CPU looks the same, so the misses of either are `in_doubt`, and neither counts towards a slow resumption.
- A host has stood still only if a thread that does nothing but sleep did. Its other threads and its
  receivers may wait in the kernel, which is overload.
- The kernel tells a host nothing of a debugger or a freezer. So the host reads the state and the control groups of a
  receiver that should have been running for 25 ms: every 150 ms, and of 64 receivers at a look.
- A host tells `run` whenever it has stood still, as in a stall of its machine. The verdict's `events` list that as a
  `pause` of the host, unless another of its events covers it.
- `slowest_resume` is the number of segments, rounded up, from a receiver's death until its successor is ready, or
  from a host's start until it has the run time and all its receivers. A further kill from outside or a pause starts the
  count again. So does, for a host, a wait for any parent that knows the run: of 0.8 s, or of 0.25 s once it hears other nodes.
  Of a shorter wait, the time is left out in which the host sat idle with no connection to any node, if that
  took longer than the handshake after it. A count of over 2 is reported at once in a mark, so no later kill hides it.

### How a host ended

A host that crashes, aborts or ends with an error notes that in `progress`, so its gap is `failed` whoever starts it
again. A start that fails before it has opened its data directory and its port changes nothing. If the machine's count of
out-of-memory kills has risen since the host last wrote, the gap is `in_doubt`. The next process syncs
either finding as it starts. If the machine reboots before that, it is taken for a loss of power.

Its supervisor reports either finding to the collectors at once, in case no process follows. It also keeps a link to each, so a host
that hangs is not [gone](lost-hosts.md#hosts-that-do-not-come-back). On SIGTERM a host delivers what it has sealed and a goodbye, for at most 2 s.

## Later rules, as of 6444f18c

- Under a deadline shorter than a segment, phones are played before their turn. A pause of 1.5 s or more counts in that time too.
- A restarted host may have taken its first time from a peer that had stood still. Unless a sound peer had agreed with it, the segments before its corrected start are
  `in_doubt`, or `failed` if they directly follow a crash. Its batches of them only stand for that gap, and give way to any other batch of the host.
- After a crash, a host compares the time that it is told with its last process's clock, which `progress` keeps until a reboot. If that time is over 50 ms behind,
  the host does not begin until it is corrected, or a new reading bears it out, or it has waited as long as it is behind. The crash's gap lasts meanwhile,
  and takes in any pause that the crashed process had sealed ahead of the true time.
