# Absence, and doubt

## The problem

Three releases patched the rules of absence, and testers then found some thirty ways to a false verdict. Two restarts
of 0.1 s turned `broken` into `kept`, and eighteen cases called a sound run `broken`. They had one root: where the
evidence ran out, the rules guessed. A gap was `down` unless somebody contradicted it, and a cut was a miss unless
somebody proved it. [excuses.md](excuses.md) has those rules, which still judge the runs that 0.4.0 stored.

A host that died, and one that lost its feed and its disk at the same moment, leave the same evidence if no witness
lived. No rule can be right about both. So the verdict has a third answer, and the work was to make it rare.

## The rules

1. **Claim.** From the start of its process a host adds up its time away, and claims slots that were missing or late.
2. **Gap.** A gap between chained records is a claim too. It ends 1 s after the next process starts.
3. **Proof.** A claim is absence if the block was on air, and a collector would have heard from a host that ran.
4. **Doubt.** A claim fails only if the towers' records show that they did not send. Any other is `in_doubt`.
5. **Marks.** What no batch can say is said in a record of its own: that a process ran and never learnt the run, that a
   child could save nothing, or that a clock had stood still.
6. **Seal** a finished segment after its turn. An unfinished one is owed.
7. **Resume.** A host's own start counts against the 2 segments.
8. **Ends.** A host records how it ended, and closes a run that ended without it.

## What was changed on the way

| First form | What showed it wrong | Now |
|---|---|---|
| Time away is a plain sum | By reckoning, three small faults came within 0.2 s of excusing a dead feed in `small_faults_while_the_feed_fails` | Several brief stretches leave half as much room for a dry feed |
| Late slots are claimed like missing ones | `late_after_silent_towers` excused slots that were late for everybody, and `first_tier` a segment long after a pause | They must have been prompt elsewhere, and the 1.5 s must lie on their way |
| A pause counts through the whole frame | With segments of 6 s, nobody was ever present in case C11 | It counts for 1 s, and earlier it gives a doubt |
| Only towers witness the collectors | C12: their last records die with them | Hosts that lacked no slot do too |
| A resumption is counted anew after 1.5 s without a parent | C14's control: a pause of the towers of 0.8 s broke a run | After 0.8 s, or 0.25 s once other nodes answer |
| A host is `down` until it has the time and its receivers | A host whose clock was in doubt became absent | Only until it has its receivers |
| Only a later run closes an earlier one | O12 | A collector that has a tower's last record does too |

## Options that lost

All lost by reasoning, and none was built.

- **A record of life on the host's own disk.** It would settle a plain kill with no collector alive. But a hanging disk
  makes it false, and nobody can tell afterwards that it hung.
- **The supervisor's word.** There is none under a service manager, or after a power loss.
- **Trusting the towers alone for dead hosts.** It gives `kept` in P5, and also in R1, where that is false.
- **Holding batches until the clock is confirmed.** See H9.

## The property test

`tests/cluster/host/excuse_test.cpp` runs the real logs, sealing, chaining and ruling on 12,800 made-up histories of up to
five faults, with processes, disks, collectors and parents. It takes the truth from the faults alone. The rules were written
first and passed at once, which proves little. So each was taken out in turn:

| Taken out | First history that fails |
|---|---|
| A cut needs a collector | 315 |
| A gap needs a collector | 1,196 |
| The gap ends 1 s after the start | 61 |
| Marks | 320 |
| Sealing after the turn | 5 |
| Owed segments | 325 |
| Kinds of time away add up | 1,518 |
| Late slots are vouched for | 0 |
| Doubt | 261 |
| The collector must store; it must do so until the batch is due; the parents' word | None of 4,000 |

The last three each take four faults on one host, which the dice did not bring together. A further test draws only such
histories, and each of the three then fails within three of them.

The model leaves out the towers' deaths, rewound disks, resumption and the parents' marks. Its glue
between the parts is its own, and not `HostRun` or `Reporter`. Cases in `tests/cases` and the lab cover those. It was not
run on the old rules, which lack its interfaces.

## What it cost

Two of the lab's schedules became `incomplete`: a power loss while all collectors are down, and a cut while the only
collector is on a tower's machine. A batch has three more bytes.

`first_tier` failed on a busy machine, and its trial seemed to take 16% more CPU than on 0.4.0. So five schedules ran once
each on both, side by side on the same six cores, and all passed. These are seconds of CPU, 0.4.0's first:

| Schedule | Hosts and receivers, on air | `run` itself | The whole trial |
|---|---|---|---|
| `first_tier` | 22.4, 22.4 | 1.7, 3.4 | 44, 49 |
| `first_tier_over_tcp` | 24.1, 24.9 | 1.8, 4.1 | 47, 52 |
| `first_tier_cut_from_towers` | 7.8, 7.8 | 1.0, 2.4 | 25, 29 |
| `brief_cuts_and_pauses` | 8.6, 8.8 | 1.1, 3.0 | 28, 34 |
| `kestrel_arena` | 4.0, 4.1 | 1.7, 4.1 | 18, 25 |

So the rules cost hosts 0 to 4%. The largest rise is in `run` and `simulate`, where a profile of the latter shows the planner's sampling of XOR
rows. The nodes' totals rose too, probably because they idle meanwhile.

These rules still let a kill excuse up to four segments of 1 s, whatever else failed in them. [J35](../bugs/J35-brief-kill-hides-misses.md)
tells how a gap came to be tested like a batch's claim, and [J33](../bugs/J33-rewound-and-forgotten.md) how the parents' marks became exact.

## The limits that the manual still admitted

Each was tried on real processes, or argued. J200 to J207 in [bugs](../bugs) were real and are fixed, and [J209](../bugs/J209-crash-dated-early.md) is real and open.
These four are no bugs, by reasoning alone:

| Limit | Why the verdict is true |
|---|---|
| A lone host that hears nobody is `cut_off`, whichever end failed | The two are one event. A cut of the host from all nodes and a cut of all nodes from the host drop the same packets, and the judge gives them the same answer. |
| A kill excuses a block although the feed was dry for about 1 s on each side of it | Neither spell loses a slot by itself. The block was lost only because they adjoin the time in which the host was dead. |
| A cut counts against the share if a collector still answers the host | The host was within reach, so its feed failed. There is a witness, and nothing to doubt. |
| A dead host is present in a segment that no tower sent | The towers' own records prove that it would have missed. To excuse it would let a restart hide a silent broadcast. |

Slow resumption after a joint restart, with segments of 250 ms, was tried once in each of these forms. The count followed the CPU, and the phones
were really down for that long, so `broken` was true.

| Restarted together, twice | Cores | `slowest_resume` |
|---|---|---|
| 3 hosts | 2, on a busy machine | 2 |
| 3 hosts and both towers | The same | 3 |
| 10 hosts | The same | 5 |
| 3 hosts and both towers; 10 hosts | 5 | 1; 1 |
| 2 hosts, and both towers 0.18 or 0.32 s later | 2 | 1 |

## The rules in detail, as of 0.6.0

### Doubt

A claim that is neither proven nor refuted leaves its phones present, and their misses `in_doubt`. If the
promise holds even so, the run is `kept`. If a group falls short only by them, it is `incomplete`, and the
reason names the hosts, the segments and which of these it was:

| In doubt | Such as |
|---|---|
| No collector bears out a cut or a gap | A host loses power while all three collectors are down |
| A host without a feed heard all three collectors, and no tower heard any | A zone that holds all three is cut off |
| A cut is made of silences of under 1.5 s each | The host's link flaps, or else the collectors stutter while its feed fails |
| A host was away for only part of its slots' way | It is paused for 1.2 s just after its feed was dry for 1.1 s, or is cut off while it is overloaded |
| Hosts heard only each other, and no other shows that the feed worked | A rack is cut off while the only other host is paused |
| No host got the block, and no tower's record settles whether it was on air | Every node but the towers is dead, or the towers' records have yet to arrive |
| A tower sent the block, but not even the hosts that listened got it | A host is dead while the feed fails for all the others |
| A host was killed or started while its feed had failed | Its relays are cut off, and it restarts before it has sealed what that cost |
| A host's disk may have lost batches that no collector had | It is cut off from the collectors, and dies together with a feed parent |
| The collectors in reach lack reports that were acknowledged, so they bear out no gap | They are restored from a backup, or start on empty disks. One that returns with those reports settles it. |
| A host was lost with its last reports | Its machine is taken away without notice |
| A process was killed while the machine ran out of memory | The kernel does not say whom it killed |
| Phones stood still while they decoded, but no pause is proven in their turn | A receiver that is behind is stopped, or the machine is frozen with its clock within a second or two of a miss |
| [Nobody confirmed the host's clock](confirmed-deadlines.md#confirmed-deadlines) after its phones had decoded. Their layers do not count. | Both towers are gone for good |

`run` waits for one tower's last record as it does for a host, and 6 s for a reading of a host's clock.
`report --cluster` settles a doubt if those have arrived since.
