# Stand-ins: phones that outlive their machine

This page is about who decides, and how orders travel. [The manual](../../docs/internals/stand-ins.md) walks through one fault. Other pages tell how [guests are played](guest-receivers.md) and
[counted](counting-guests.md), how a host [knows its speed](speed-probe.md), and how much [room a run leaves](spare-room.md).

## The problem

Up to 0.7.0, phones were dealt once. A lost machine's were gone for the rest of the match, a slowed machine's missed while others idled ([V101](../bugs/V101-machine-slows-after-its-timing.md)), and a machine
that arrived got none. So sizing had to distrust every machine. Yet phones keep no state and every host holds every block, so only an order has to travel.

While there is room, no phone may be out for more than two segments, or 2 s if that is longer. Phones go home when they can, a calm match moves none, no host takes more than it has
time for, and nothing about a phone's losses steers a move ([since narrowed](claims-lapse.md)). A collector must stay under half a core at 5,000 hosts.

The first deal gives each phone its *home* for good, and a *stand-in* plays others' phones as *guests*. Two hosts may play one phone, and the [precedence](precedence.md) picks
the outcome that counts. So a wrong order can only waste room, and nobody needs consensus.

## Who decides

The second and third rows come from models in Python, with 100 of 1,000 hosts lost at 85% load. None of the first three was built.

| Option | Finding |
|---|---|
| A log of deals in the store | Not modelled. The store can be out for 4 s just when a zone's hosts vanish, and hosts cannot read it. |
| Fixed lists of backups, and no decider | 16 backups for each host left 27% of the lost phones unplayed, and 68 left 10%. Each backup is another link. |
| Collectors elect the one that hears most hosts, and hosts stick to the better of two | Two segments, but three if the elected one lags by 300 ms, and **seven** if one is cut from its peers and from 30% of the hosts. It takes those for lost, and fills all the room with them. |
| **All three decide, and vouch for what they hear** | Built. |

We set out to mend the election, by having hosts pass the collectors' standings on. But a count of hosts does not help where no collector hears all, as in a rolling restart of the collectors.
So the message became a *vouch*: a bit for each home whose seats the collector hears carried. A collector leaves such a home alone. With that the election had nothing left to do,
and it went, with the hosts' ranking of collectors and any link between collectors. What remains is in [`decider.h`](../../src/cluster/standins/decider.h):

- Collector 2 leaves a hole to collector 1 for 250 ms, and collector 3 to both. So one that lags, or hears only full hosts, delays a move by that much and no more.
- An order names all of a host's guests, and holds only for the version of its state that the collector saw. Of two rival orders the host takes the first, and a repeat does nothing.
- Orders and vouches echo the host's clock, so the host drops what comes from a collector that was paused or is far behind. No two clocks are compared.
- The host says whether it has been steady for 5 s. So a collector needs no history, and all three agree on which of two copies to release.
- A collector gives guests only to a host that it has heard for 500 ms, by when that host has brought the others' vouches. One rule thus covers a start, a pause and a healed cut.
- A host that loses the feed or says goodbye keeps playing, and only stops claiming its phones. An outage of both towers then undoes no placement.
- A slow home skips the seats that others have, and plays the rest as today. The plan had it play uncovered seats last, which needs a second order of play and gains nothing once they are covered.

A host's speed is the median of its probe's last three figures. It offers 95% of that, and sheds only above 100%.

## What the simulation shows

`tests/cluster/standins/simulated_match.h` runs the real state machines and the real bytes, on links that delay and retransmit as TCP does. It has no feed, receivers or reports, so it
says nothing of counting. `playing_record.h` lists how it errs against the design. These are 100 seeds of each of the 48 mishaps in `mishaps.cpp`, with 100 hosts that are mostly 80% full,
segments of 1 s, and timings within 2%:

```sh
cmake --build build --target stand_in_survey && build/bench/stand_in_survey --seeds 100 --strays 0
```

| Mishaps | Most segments out |
|---|---|
| 9 that are harmless: calm, or collectors that restart, pause or hear only some hosts | 0, and no phone moved |
| 34 with room: hosts vanish, restart, pause, slow, say goodbye, are cut off or join, also while collectors are lost, lag or are half connected | 2, or 5 of 250 ms |
| All collectors lag by 150 ms each way | 3, in 1 seed |
| More hosts vanish within 1.5 s | 3, in 18 seeds |
| All collectors restart just before | 3, in 32 seeds |
| All collectors lag by 300 ms each way | 5, and over 2 in 85 seeds |

**The last four miss the limit.** No host ever exceeded its speed, and every phone was played in the end. Another 100 seeds with 40 hosts gave the same, but for the one seed.
So did two seeds of five mishaps with 5,000 hosts, where the loss of a tenth took 4,110 orders. After 2,000 storms of 40 faults, with a fifth of the messages lost and as many repeated,
the guests were exactly the lost host's phones.

### What each rule gains

These have 50 seeds. A tenth of the hosts hold about 2,000 phones.

| Without | Mishap | Then | With it |
|---|---|---|---|
| Vouches (`--couriers 0`) | One collector misses 30% of the hosts, and none is lost | 271,596 moves | 0 |
| | No collector hears all, and a tenth vanish | 14 segments out | 2 |
| The wait for lower numbers (`--stagger-ms 0`) | A third vanish | 7,222 moves, 495 orders | 6,600 and 191 |
| Stepping in (`--stagger-ms 100000`) | The first collector hears 5%, and a tenth vanish | Out for good | 2 segments |
| Pieces (`--pieces 1`) | A third vanish | 66 orders, and stand-ins filled to the brim. The same 2 segments. | 191 orders |
| Room by the least of eight speeds | A tenth vanish, with timings within 5% | 3 segments in 1 seed, 2,065 moves | 2 segments, 1,992 moves |
| Four beats a second (`--beat-ms 500 --fresh-ms 750 --silence-ms 1250`) | The 34 with room | 6 of them reach 3 segments | None does |

Pieces gain nothing that this simulation can see. We keep them for the slack, since real work is less even than its own.

### What it caught

- **A collector that woke released the guests of dead hosts.** It read their last beats from its backlog, took them for new, and half as many phones again were moved. Checking the order's age did
  not help, since the stand-in's beat really was new. Now only a host whose beats have come for 500 ms counts against a copy.
- **The newer of two copies could be kept,** just before a deadline that it could not meet. That cost a third segment in 1 seed of 100. A host that gains guests is now on probation.
- **Just after a cut, a collector sent its vouches to hosts that it no longer reached,** and moved 12 phones a run by mistake. The host that it heard last now takes one too.
- We first expected all to be at rest 7 s after the last loss. Probations can follow each other, and a host that joins is dealt to by all three collectors at once, so it takes up to 12 s.
  Two tests now allow for that. The storms' load also went from 80% to 75%, since noisy timings left a few seeds without room.

### Limits

- **All rests on the timings of a host's speed.** [The probe's page](speed-probe.md) has real ones. Within 5% they are harmless. Within 10% a calm match still moves nothing, but the room shrinks, and a tenth's loss at 80%
  is no longer covered in time in 10 seeds of 50. If one timing in 100 is a stray, a calm run of 22 s moves 293 of 20,000 phones and loses no outcome. With one in 1,000 it moves 8.
- A calm match on links that lose 1% of their messages moves 9 phones in that time, and at 5% it moves 166. Those are played twice for a moment.
- Where no collector hears all hosts, 6% more phones moved than were lost. In 63 seeds of 100 some copies stayed, since no collector could release them until room ran short.
- The arithmetic lets machines be 85.5% full if a tenth may be lost. That leaves nothing for noise. The tests cover 83%.

## A collector's CPU

| At 5,000 hosts | Share of a core |
|---|---|
| The decider and the parser, calm | 0.7% |
| The same, when a third vanish. The longest review took 7 ms. | 2.3% |
| With real TLS links over loopback, and four beats a second | 43 to 46% |
| The same, with the beats of each 20 ms sent together | 37 to 39% |
| Two beats a second, and the same sent together | 33 to 36%, and 24 to 26% |
| One beat a second | 24 to 28% |
| No beats: idle links and the reviews | 11 to 12% |
| [A prototype](../patches/stand-ins-datagrams.patch) that reads four beats a second from one UDP socket, every 5 ms, and decrypts each with its host's key | 3 to 4%, without the parser and decider |

The first two rows are from `stand_in_survey --hosts 5000 --seats 1000`. The rows with links are three rounds of `beat_bench --hosts 5000`, on two cores of a busy machine. Over loopback the sender pays for
part of the receiver's kernel time.

**Deciding is cheap, and the links are not.** Beats over TLS add a third of a core, or 16 µs each. Reports already take 8 to 11% for [each thousand hosts](collectors.md), so **a collector would miss its
half core**, and beating half as often neither mends that nor keeps the limit on outages.

### Datagrams gained less than the prototype promised

We then [built them](../patches/stand-ins-pulses.patch) into the links. Each beat is sealed with a key from its link's handshake, and goes to one socket that the collector reads in batches.
The collector says on the link whether they arrive, and until they do each beat takes both ways.

| `beat_bench --hosts 5000`, three rounds each, on a machine at a load of 100 | Over TCP | As datagrams |
|---|---|---|
| On two cores of its own | 38 to 40% | 30 to 31% |
| On shared cores, both at once | 28 to 31% | 24 to 27% |

We had expected about 16%: the idle links' 12, and the prototype's 4. A profile gave the kernel only a third of the collector's time. Its hottest functions were those that first touch a link's own memory,
which suggests misses of the cache that the prototype's one array did not have. Also, a link that carries no beats needs its keep-alives again. We did not check whether some links fell back to TCP.

**So beats stay on the links, and the goal of half a core at 5,000 hosts is missed.** A quarter less is not worth a second path, while the rest is so far off:

| Share of a core, by straight lines | 1,000 hosts | 5,000 hosts |
|---|---|---|
| A collector without beats, from real runs of 30, 100 and 300 hosts at 491e7f72 | 24% | 117% |
| The same, with beats | About 30% | About 150% |
| The operator, from those runs. Beats do not reach it. | 37% | 180% |

By reading, each host costs a collector about seven packets a second before any beat, on three links. It costs the operator about ten, for the time, its status and its supervisor. At 10 to 20 µs each, neither can
reach half a core by cheaper packets. They need fewer: one link for each host in place of three, and an operator that gives the time only to the upper tiers. Both change what silence proves, so neither was tried here.

## The four mishaps that miss the limit

They still do. These are reasons, and not measurements:

- **A stand-in is lost within 1.5 s.** It takes its unsent batch with it, as the home did. Only playing every guest twice would help, and that doubles the room.
- **All collectors have just restarted.** Nobody can decide until one has its links back. It then waits 750 ms after the last new host, or it would take all who have yet to dial for lost.
- **All collectors lag by 150 or 300 ms each way.** A vouch is then late or dropped, and the wait for lower numbers is shorter than an order's round trip. So all three deal at once, and copies use up the room.
  That wait could grow with each collector's measured round trip. It now grows with the quickest one's: see [Z1701](../bugs/Z1701-stand-ins-fail-when-all-collectors-lag.md).

## On the real links

| Choice | What lost, and why |
|---|---|
| The messages share the reports' links, as one more kind of `ReportMessage`. | Links of their own would double the handshakes of a collector that restarts, which is already its dearest moment. |
| A collector keeps a decider for each run whose hosts beat, and drops it after a silent minute. | The plan had one, for the newest run. But serials start again after a store is wiped, and a rule for "newest" could then pick a dead run. A host that is stuck in an old run now gets a decider to itself, which does no harm. |
| It reads the deal from the settings that it keeps anyway, on a worker. | Hosts could send their seats in each beat. But a collector that restarts must know the seats of a host that is already dead. |
| `auto` moves phones only between hosts that share no core. | On shared cores a slow host has only slow neighbours. It would also have changed up to 148 cases and 64 schedules that test absence, by a search of them. |

A host that [joins](../../docs/cluster.md#add-hosts) needed nothing new of the feed or the collectors, since both already took any certified host.
The operator waits briefly for its last batch, although it owes none.

## What real runs showed

`bench/stand-in-trial` rehearses Kestrel Arena on 100 hosts of one machine, with `--stand-ins always --fit --survive 0.34`. It compares every outcome with `simulate`.
Each row is one run of 24 to 32 segments, on cores of its own beside other work, so the fitted crowds differ. All were `kept`, and no outcome of a host that was not struck differed.

| Mishap | Cores | Phones | Outcomes stood in | Unlike `simulate` | Most segments out |
|---|---|---|---|---|---|
| 33 hosts are killed at once, for good | 10 | 75,000 | 618,750 | 0 | 0 |
| 33 are cut off for 8 s | 8 | 35,000 | 87,157 | 0 | 0 |
| 33 stand still for 6 s | 8 | 37,000 | 81,445 | 8,465 | 1 |
| All restart, five each second | 10 | 87,000 | 153,626 | 49,954 | 2 |

**The first two rows are kinder than a lost machine.** A killed process closes its links, and so does a scenario's cut, which collectors notice at once. And the faults struck 0.3 s into a frame,
when the last batch had just left and the open segment had 0.7 s to go. The pause is the row that must wait for silence. The checker's schedules have hosts that vanish.
The first row was `kept` only for that luck. A host that a scenario holds down beyond `--wait` is never proved gone, and at that time a segment that nobody played stayed unreported.
The trial now strikes 0.1 s into a frame, and lets the dead return after the last deadline. [In that form](../checks/stand-ins-and-verdict.md) it is `kept` too. The dead hosts' cores go to the others here, but no host offers more than its first share.

**The rolling restart first left 17 of 2,900 phones out for three segments.** A host that restarts is too late for two blocks, and had not reported the one before. It claimed its phones again as soon as the last of those
blocks opened. If their stand-in was restarted just then, nobody took its place, since the home seemed to carry them. Now a host claims nothing until that block's turn is over.
The simulation could not have shown it, since its hosts have no blocks.

The state machines and their messages needed no change for any of this.

## The rules in detail, as of 6444f18c

- Beats, orders, vouches and previews share the reports' links. A collector needs no operator, store or tower once it has the run's settings.
- A link that closes, or a goodbye, is noticed at once. A host that has lost the feed stops claiming its phones, and plays on with the blocks that it has.
- A host that has become too slow first drops its guests, and then offers some of its own seats. It goes on playing those until others have them.
- A phone that its own host decoded late stays missed, so a silent host that still reads the feed must report or be written off.
