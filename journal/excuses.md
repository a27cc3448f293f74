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

[scale.md](scale.md) has 8,000 outcomes of 8,000 phones `paused` "in segments 525 and 526". Its logs are gone. Half the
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
