# An excuse covers only what its fault cost

## The problem

An independent check of 0.3.0 (a291424) on 30 machines turned `broken` into `kept` in three ways.

| Faults | What excused the loss |
|---|---|
| Both towers paused for 4 s, and all hosts for 0.25 s | Any pause on a missing slot's way marked the whole batch: four segments |
| Four hosts cut from the feed, with two collectors down | "Fewer than two collectors" counted as hearing nobody |
| A host's disk full for 14 s, and then a crash | The spool's last batch stood for the time of death: nine segments `down` |

[absence.md](absence.md) and [lead.md](lead.md) tell of three earlier patches. Each asked whether a fault was *near* a loss.
None asked whether it could have *made* it.

## The rule

A host claims at most one excuse for a segment, and it must account for every missing slot (`contact_log.h`). The
verdict grants it only if the host would otherwise have had the block (`missing_slots.h`). If not, every absence
in that batch is void, a receiver's too. Unless figures are given, options were compared on paper.

**How much of the way must the fault cover?**

| Option | Why not |
|---|---|
| Any of it, if the fault is long | A pause of 1.6 s would excuse up to five segments of a failed feed. |
| More than half | A spread stretches the way, so the same pause would be judged differently for each slot. |
| All but half the lead | A host that is slowly fetching its backlog after a real cut would count as `feed`. |
| **All but half the lead, not counting time in which bundles came** | Chosen. What counts against the host is a dry feed while it listened. |

**Whose word that the block was there to be had?** A tower's alone was enough in 0.3.0. But towers that are cut
from the hosts vouch for everything. So their word now counts only if no host was listening.

**A dead host is no exception.** A host that is killed while the towers are out cannot learn the run until they are
back. In 0.3.0 all that time was `down`, so a restart of 0.1 s hid an outage of any length. The check had not found this
one. A gap now obeys the same rule as a pause, and a host is `down` for at most half the lead after it first hears anybody.
We first allowed the whole lead, and a random trial had a restart of 0.14 s hide two more segments of a failed feed.

## Proving a cut

"It heard no collector, while a tower heard one" needs both ends to mean the same time.

- **Hearing is an answer.** Keep-alives still reach a host that cannot send. And a quiet link can be silent for
  most of the 1.5 s that make a cut. So a host asks four times a second, but only while its feed is dry.
- **The tower names the collectors,** since one beside the host must not count for that host, and only the verdict
  knows both.
- **When must they answer?** "Around the sending" fails: collectors that die just afterwards excuse that segment.
  Our first build demanded answers from the block's first slot until 1.5 s after its last. Then
  `cut_while_towers_are_silent` had 180 outcomes `feed` on three hosts that were cut off for 13 s or more, since the towers
  were just back from their own cut. Starting at the last slot gave the same 180. Starting 0.4 s after it gave none.
- **TCP's back-off** could let a tower find a returning collector over a second before a host does. So a link that
  leaves a question open for a second is made anew.

## A full disk

| Option | Why not |
|---|---|
| Write the progress record before the spool | Any kill between the two syncs would leave a run `incomplete`. |
| Send every batch from memory at once | The same after a power loss: a collector would hold a batch that the disk denies. |
| **Write it once the spool has taken or failed the batch, or has kept it for 0.5 s** | Chosen. Only the failed ones go from memory. |

The record holds the incarnation too, so the search of the spool for the last one is gone. Writes and syncs have a thread
each, since a hanging sync would otherwise hide from a successor what the page cache could have told it.

That left one case, which the checker found: a disk that hangs for 8 s, no collector alive, and then a power loss. The run
was `kept`, with seven segments `down` in which the host ran. No disk can tell that from an early death. A host that stops
playing in that state would be absent after two faults that cost nothing. So its feed parents tell a restarted host when they
last heard it. The same trial is now `incomplete`, with those seven segments unreported. The parents' memory is not durable.

## The property

`excuse_test.cpp` joins the real logs and the real rule by a model of the network. It draws 3,000 faults of the back end,
each with a small fault beside it. Each outcome that counted against the promise must still count. A second test of
500 lone pauses and cuts keeps the rule from passing by excusing nothing. We broke each part of the rule in turn:

| Taken out | Caught by |
|---|---|
| Voiding a batch's absences; the collector's proof; the 1.5 s after the last slot; the dry feed; the rack's witness | The property, within 360 trials |
| The shortest pause; a pause not counting as silence | Tests of the host's log, added when the property let them through |
| The towers' word only if nobody listened; how early a collector must answer | Not the property. Each has a test of its own. |

## The match in which all hosts were `paused`

[scale.md](../measurements/scale.md) has 8,000 outcomes of 8,000 phones `paused` "in segments 525 and 526". Its logs are gone. Half the
outcomes of two segments suggested the receivers' own watch for gaps, and that was our wrong guess. The verdict prints
segments as `[begin, end)`, so `[525, 526]` would be every phone in one segment. Stopping all of a 0.3.0 run's processes for
0.2 s gives exactly that: no event, and an unexplained cost of every phone once, in `[[4, 5]]`.

So we take it that the virtual machine stalled, as it did in [lead.md](lead.md#the-two-failures-on-two-cores). We found no
other way to pause four hosts at once. On one machine no answer can make run time leap. Nor does load make gaps: six
sleepers on two cores that were busy with builds saw none over 30 ms in 35 minutes.

Those hosts did stand still, so `paused` is true. But nothing said so. The verdict's first line now names the segments for
which nobody was present, and a stall no longer excuses slots that the stalled towers never sent.

The receivers' watch went all the same. A receiver that waits for a page is neither running nor queued, and so is one whose
host is preempted while it rings the bell. Both are overload, and would have passed for a pause. The price is that a receiver
that is frozen by itself, with no stop signal, is `missed`.

## A parent that was paused

A feed parent tells a restarted host when it last heard it. It took that from when it *read* the bytes.
The check from outside paused the towers from 8 to 12 s and cut the hosts' power at 9.5 s. The towers
woke, read the dead hosts' old bytes and said that they had lived until 12 s. So a plain crash became
1,400 `unreported` outcomes, and the run a false `incomplete`. A parent now credits a child with no
later time than two beats after the beat before its last, which a pause does not move.

## The rules in detail, as of 0.6.0

### Missing slots

An excuse covers only what its fault cost. Say both towers pause for 4 s, and meanwhile all hosts
pause for 0.25 s. The slots would have been missing anyway, so the phones are present and `off_air`,
and the run is `broken`.

A host that was away [claims an excuse](excuses.md#why-slots-were-missing) for slots that were missing, or came less than
`segment_ms` before the deadline. The verdict weighs it against the towers' and the other hosts' records of the segment:

| A host that | Is absent if |
|---|---|
| Stood still | It would otherwise have had the block: each slot reached some host, or a tower vouches for it and all hosts were away |
| Heard nobody, or had yet to start | The same, and a collector that did not answer it kept answering a tower, or a host that lacked no slot |
| Heard only relays or towers without new slots | A collector did that, and each of those slots reached another host with half the lead to spare. If not, it has no claim, but its misses are in doubt if a host that claims no cut had them late or was paused. |
| Heard only those, and collectors that were cut off too, as in a zone | The same. A collector is cut off if it answered no tower that sent those slots, nor a host that had the block and heard that tower's collectors. |
| Was away for too little of their way, or was busy all through a silence | Never. Its misses are in doubt, unless its feed was dry for 1.5 s while it listened, or a host that listened lacked those slots too. |
| Has a [gap](excuses.md#hosts-with-no-batch-for-a-segment) in place of a batch | It would otherwise have had the block, and a collector stored the reports of a tower, or of such a host, until the batch was due |
| Lacked slots for any other reason | Never, even if it was briefly paused or a receiver was killed |

If the towers' records show that neither sent some slot, every claim fails and the misses are `off_air`.
Without a claim, phones that fall short are `feed` if each missing or late slot was sent, or reached a host in good
time, and otherwise `off_air`. On a host that was short of CPU they are `missed`, unless no host got some slot and no tower vouches for it.

The feed runs 2 s ahead of the air, so a cut of up to 1.2 s leaves no slot missing and nobody absent. A run's
only host that hears nobody is `cut_off`, and the verdict's first line says that nobody was present.

Runs stored by 0.2.0 to 0.5.0 keep their verdicts, by their own releases' rules.

### Hosts with no batch for a segment

Each start of a host is an incarnation, whose record names the one before it, how far that one
got, and [how it ended](absence.md#how-a-host-ended).

| The segment lies | Its outcomes are |
|---|---|
| Between two chained records that no report contradicts | `down`, with layer 0 and cause `missed`, [if that is proven](excuses.md#missing-slots); or present and `failed`, if the host died by its own fault |
| Where the host [is proved gone](lost-hosts.md#hosts-that-do-not-come-back) | `gone`, and `in_doubt` at the edges |
| Anywhere else: not delivered yet, or lost to a full, wiped or rewound disk | unreported |

A host that starts again is `down` only for segments that begin up to 1 s after its process does, or whose
block ends within 1.5 s. Where a spread puts turns off, that 1 s is as much shorter, and it answers for blocks that were
already on air. If it learns the run later than that, it reports the segments in between with all their slots missing. If it dies first,
the mark that it left with the collectors keeps the whole gap unreported. A host that comes back after
its run has ended closes the gap with a record. So does one that was paused from before air time until the next run.

A gap excuses nothing that the feed may have lost anyway. If the host had waited 1.3 s for a slot when it died, the blocks
from that one up to its death are `in_doubt`. If its successor waits 1 s for the feed, so are those that were on air after the
start, except for any that the host had got whole before it died.

Unreported outcomes leave the verdict `incomplete`. There are two ways on:

```sh
layercast report DIR --cluster CLUSTER   # fetch what the collectors have got since; --wait S
layercast report DIR --write-off host-7  # give up on that host's; may be repeated
```

A written-off outcome counts as present and not reached. So does a lost host's that was in doubt. The directory remembers a write-off, and a
report that arrives later still counts. Where two incarnations report one segment, each phone counts
once: present over absent, then the lower layer.

### Why slots were missing

Towers and hosts each keep a record, and [the verdict](excuses.md#missing-slots) weighs them.

**A tower reports for each segment:**

| What | When it counts |
|---|---|
| The slots that it vouches for | It heard a store member or a collector shortly before and after, with under 1.5 s between. Those that left with under half the lead to spare are listed apart. |
| The other slots that it sent | Always. So its record also shows what it did not send. |
| The collectors that were alive | They answered it, with no break of 0.8 s, from 0.4 s after the first slot left until 1.5 s after the last |
| Those that were storing its reports | They did so at least from 0.4 s after the last slot left, and held its last report that was 1.5 s old |
| The hosts that it fed, and the collectors' [roll](lost-hosts.md#hosts-that-do-not-come-back) | They had a link at any time since the first slot left |

**A host that lacks slots, or got them less than `segment_ms` before the deadline, may claim one excuse for them all.** A slot's *way* runs
from when it was due to be sent to the end of its block. From the start of its process, a host adds up its time away. It
claims the first of these that, with those above it, comes to 1.5 s and lies on the way of every such slot:

| Excuse | Time in which the host |
|---|---|
| A pause | Stood still |
| A start | Had yet to start |
| A cut | Sat idle for most of a silence of 0.8 s or more: no tower, no relay and no collector's answer |
| A cut with relays | Did the same, but heard relays or towers that had no new slots |

A silence ends when a peer's kernel takes a connection, however slow its process is, and leaves out a wait for the CPU at its
end. So overload does not lengthen a brief cut. Once a silence has lasted 1.5 s, the handshakes after it are part of the cut.

Apart from that time, the feed must have been dry for less than half the lead, or a quarter if no single stretch
lasted 1.5 s. A feed that has kept the host waiting 1 s for a slot counts as dry until it has caught up. If it has been so for
another second in which the host heard the back end, it has failed by itself, and time away must cover the whole way. That failure ends where 6 s away begin. A host with no excuse that was running or waiting for a CPU for most of the way calls its shortfall
`missed`, and otherwise `feed`. Its batch also says whether it was away for part of the way, or busy in a silence of 1.5 s, with the
feed dry for under 1.5 s of the rest.

A collector that answers may be cut off along with the host. So a batch with no excuse names the *silent* collectors: the most with which alone it would have had a cut with relays.

A tower's last records die with it, so each batch also names the collectors that its host heard, with no break of
1.2 s, all through the way. It leaves out those on a tower's machine.

Towers ask the collectors for an answer four times a second, and so do hosts while their feed is dry. A
collector at the asker's own address does not count, unless all three are there. For a tower it also counts if the
others share one machine. No collector proves a cut that needs silences of under 1.5 s, since it may have stuttered itself.

## Later rules, as of 6444f18c

- A host that still hears a collector on the towers' side, or all three, is not `cut_off`: its feed has failed.
- Between a cut and the host's next slot, misses are `in_doubt`, since the cut may heal link by link. So are those at the edges of a cut, if the segments around it show that the
  feed had failed anyway, and those of a cut of under 1.5 s just after a fault of the towers. A zone's cut ends when one of its collectors is back, even if the host notices nothing.
- A host that dies between a turn in which a phone was not done and that segment's seal leaves the segment `in_doubt`.
- A full, hanging or rewound disk may know too little about how far its host got. So a host also tells its feed parents, and leaves marks with the collectors when its feed fails.
  If a host that said no goodbye returns on a copy of its files, the blocks that it may have held are `in_doubt`.
