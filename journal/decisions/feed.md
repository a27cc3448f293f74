# The feed: one tree, or stripes

One stream of 21 Mbit/s must reach 1,000 one-core hosts with no multicast, and no host's failure may
cost another a slot. The product has one tree of fan-out 8 with warm spare candidates. Its rival, four
striped trees, is `feed-stripes.patch`. All the runs on this page streamed over TCP.

Except where real machines are named, the runs below were on one 32-core Xeon over loopback, with every link in TLS. Other work kept its
load average between 60 and 140, so the runs had raised priority, and their delays are noisy. CPU is a
node's own process, from `/proc/PID/task/*/schedstat`, over 6 s with no fault.

## The tree against stripes

In the rival, bundles are dealt over four trees in turn. Each tree has the hosts rotated by a quarter,
so a host relays at most one. Switching, fetching and evidence are the same code, once for each stripe.

The trial was Kestrel Arena with `--hosts 100 --receivers-per-host 1 --phones 400`, 18 segments, at
commit `f1f3717`, with a first version of the rival. At 8.3 s, and for 4 s, it killed tower-2 and hosts 1, 2, 12, 40 and 77, paused hosts
3, 10, 26, 51 and 90, and cut off hosts 4, 9, 33, 60 and 99. That is half of the first tier. Three runs
of each, alternating:

| | Tree | Four stripes |
|---|---|---|
| Verdict | kept, 3 of 3 | kept, 3 of 3 |
| Slots missing on the 85 untouched hosts | 0 | 0 |
| Their median delay, ms | 17, 17, 15 | 18, 16, 15 |
| Their 99th percentile, ms | 132, 230, 27 | 81, 216, 85 |
| Their longest delay, ms | 268, 436, 130 | 256, 528, 312 |
| Median host, % of a core | 1.4, 1.4, 1.3 | 2.8, 2.5, 2.6 |
| Busiest host, % | 5.7, 5.9, 5.7 | 4.7, 4.7, 4.8 |
| A tower, % | 3.6, 3.4, 4.2 | 4.8, 5.4, 5.8 |
| All hosts, cores | 1.8, 1.9, 1.8 | 3.3, 3.0, 3.1 |
| Most bytes sent by one host, MB | 544, 510, 570 | 144, 131, 142 |
| Switches, on all hosts | 323, 393, 270 | 1,313, 1,479, 1,072 |

I expected stripes to cut the busiest host's CPU to a quarter, as they do its traffic. They cut it by a
fifth. The likely cause is that four times the links carry four times the heartbeats: a host that
relays nothing costs twice as much too. The busiest host was never the limit anyway, at 6% of a core.
Stripes gain nothing in delay or loss either, because a hole is fetched in both designs.

On this evidence the tree stays: it takes 40% less CPU in all, and has a quarter of the links. Stripes would win where
a host cannot send eight streams, which is 170 Mbit/s for Kestrel.

## On a lossy network

The kernel here has no netem, so these runs went through a TUN device in a private network namespace,
with a small program that held each 1,500-byte packet for 20 ms and dropped 1%. Links used BBR. The
tree's figures on it are close to those of 100 real machines under the same conditions, which were 190,
520 and 848 ms, with 2 outcomes of 145,600 lost to the feed.

| Hosts | Feed | Delay in ms: median, 99%, 99.9%, longest | Slots missing |
|---|---|---|---|
| 24 | Tree, before the change below | 184, 480, 640, 768 | 0 |
| 24 | Tree | 186, 464, 744, 928 and 164, 380, 520, 760 | 0 |
| 24 | Stripes, before it | 166, 300, 436, 632 and 166, 304, 412, 568 | 0 |
| 80 | Tree, before it | 186, 436, 640, 1,088 and 198, 544, 1,024, 1,344 | 0 and 800 |
| 80 | Tree | 184, 404, 500, 624 and 184, 436, 560, 800 | 0 |
| 80 | Stripes, before it | 200, 468, 688, 904 | 0 |

This was the case that I expected stripes to win, since a lost packet stalls only one of four streams.
They trim the tail with two tiers, and with three they are no better than the tree.

The missing slots were my own doing. The caution that calms overload, described below, also stretched
the wait for a hole to 800 ms and for a stuck fetch to 2.4 s. Those are now at most 200 and 300 ms.

With 90 hosts, fewer forwarding processes and a load average of 95, the tree lost 3,700 slots before
that change. After it the tree lost 40% of all slots, and the stripes 84%, in one run each. I take that
for the test network running out of CPU, but did not prove it. Fetching does add traffic to a network
that is already full.

Each tier adds up to 100 ms here, so this network misses the goal of 250 ms, and four tiers would come
close to a deadline of 1 s. UDP with repair packets between hosts would remove the stalls. I put it
off, as it needs its own encryption, retransmission and congestion control.

## On real machines: stripes won, and then lost

100 one-core virtual machines with 1,500-byte packets, 91 hosts of 40 one-phone receivers, 40
segments. Their network runs through a tunnel in user space on each machine's own core, which takes
several times as much CPU as Layercast. Clusters A, B and C were separate sets of machines; C was
about half as fast. "Lossy" is a round trip of 40 ms with 1% loss each way. "Warm" links were opened
before the loss began, and "cold" ones under it.

| Cluster | Network | Feed | Delay in ms: median, 99%, 99.9% | Outcomes lost to the feed, of 145,600 | Core used: tower, busiest host, median host |
|---|---|---|---|---|---|
| A | Clean | Tree | 24, 37, 58 | 0 | 22 to 34%, 41%, 11% |
| B | Clean, 25 segments | Stripes | 21, 34, 42 | 0 | |
| A | Lossy, warm | Tree, before holes were fetched sooner | 190, 520, 848 | 2 | |
| B | Lossy, warm | Stripes | 178, 368, 488 | 0 | 28 to 35%, 32%, 18% |
| B | Lossy, cold | Tree | 308, 1,808, 1,952 | 67,125 | 60 to 63%, 70%, 15% |
| B | Lossy, cold | Tree with thrift | 316, 1,728, 1,920 | 39,563 | |
| B | Lossy, cold, 45 segments | Tree with thrift | 736, 1,824, 1,952 | 75,090 of 163,800 | |
| B | Lossy, cold | Stripes | 280, 632, 824 | 0 | 58%, 52%, 28% |
| C | Lossy, cold | Stripes | 364, 1,744, 1,920 | 78,546 | 68%, 69%, 34% |
| C | Lossy, cold | Tree of fan-out 4 | 388, 1,872, 1,952 | 68,641 | |

Each row is one run. Three guesses were wrong, in this order:

1. **That fetching doubled the traffic.** The first tier's CPU had doubled, so it looked certain.
   `feed-thrift.patch` lets a host ask a second time for only a tenth of its slots. The tower then
   sent exactly eight streams, and the feed collapsed all the same. The patch also fails the test in
   which every stream stalls and only fetching helps. One piece of it stayed: a first-tier host no
   longer fetches from a tower that is already streaming.
2. **That stripes were the cure.** They were the only thing that held on B, so they went into the
   product, with their tests. Ten minutes later they failed on C. They also doubled every host's CPU,
   and with four times the handshakes they failed the first-tier schedule on two cores 4 times in 4.
   We took them out again; `feed-stripes.patch` is that finished version.
3. **That half the fan-out would be enough.** It was not, on C.

What `ss` and `top` showed on a failing tower: the tunnel and the kernel took 70% of the core and the
hypervisor stole 12 to 15%, against 4.5% for Layercast. The round trip had grown from 40 to 60 ms.
BBR's estimate of each link stood at 21 to 33 Mbit/s, barely above the stream, so a backlog of 1.3 MB
never drained. Our reading is that a warm link keeps the high estimate from before the loss, and sends
large bursts that are cheap to tunnel, while a cold one is paced in small ones. We did not prove that.

Under the same 25 faults on a clean network, both feeds ended `kept` with no slot missing on an
untouched host. The tree's delays were 22, 148 and 760 ms on B, and the stripes' 31, 200 and 1,040 on C.

So the tree stayed, and the first release stated a lossy network between one-core machines as a limit.
The fault lay in TCP, not in the shape of the tree: [datagrams.md](datagrams.md) has the cure.

## Losing the whole first tier

With datagrams, one fault still cost slots on the lossy network: all eight hosts of the first tier
falling silent at once. Every other host must notice (300 ms), shake hands with a tower or a spare (three
round trips) and fetch its backlog, within the deadline of 1 s. Each independent check on 100 machines
found the next cause. Their clusters differed, and the first spared the operator the delay.

| Commit | Change before it | One cut at a segment's end: uncut hosts that lacked slots, and outcomes changed | Ten cuts: the same in batches, and the longest delay |
|---|---|---|---|
| `fd50ba4` | | 10, 1 | |
| `465afc2` | Datagrams are ready when a link opens | 73, 45 | 105, 20, 1,504 ms |
| `9ff35b6` | A host no longer hangs up on a tower that it is dialling | 1, 2 | 0, 0, 1,184 ms |
| `1864fee` | Probes are repeated, and fetches are short | 1, 0 | 0, 0, 1,344 ms |

- I first blamed the backlog, which went over a new TCP link in slow start. The lab showed that with 30
  hosts, and the fix cut its longest delay from 1,728 to 944 ms. On real machines it was not the main
  cause, and the lab had too few hosts to show the one that was.
- The logs then showed two kinds of failover, of 0.5 s and of 0.9 s. We suspected 80 handshakes at a
  one-core tower. But the tower only had to be *slower than a spare relay*. A host that heard a relay, even
  one as lost as itself, hung up on the towers to give it a chance, and dialled again 250 ms later.
- The last straggler had found a tower at once, and was still a second behind. We did not trace it. Its
  numbers fit a link whose first probe or receipt was lost, which left it on TCP with its whole backlog.
  That would strike one link in fifty. Probes are now sent three times, and every fetch is cut to 200 kB.

One host still lacked one bundle after that, and the median host had 40 ms to spare, so the fault is a
stated limit. On a clean network the same cut costs 576 ms. Two things are untried: dialling the towers
when all candidates have been quiet for 120 ms rather than 240, and keeping one more link warm, to a
tower, in the second tier. Both trade against the storms of handshakes described below.

## The size of a bundle

We began with 10 ms. With 16 hosts, two runs each:

| Bundle | All hosts, % of a core | A tower, % | Delay, median and 99th percentile |
|---|---|---|---|
| 10 ms | 31.8, 37.3 | 4.2, 5.3 | 8 and 13 ms |
| 20 ms | 33.9, 29.5 | 4.7, 4.6 | 14 and 24 ms |
| 40 ms | 27.7, 28.2 | 4.1, 4.1 | 24 and 45 ms |

I had guessed that wake-ups were the main cost. Bytes are: a quarter of the wake-ups saves a fifth of
the CPU. 20 ms stays, as it delays no decode. A segment's last bundle leaves with its last slot.

Bundles are cut by the schedule, not by when a tower happens to wake. Both towers therefore send the
same bytes, a host finds a repeat with one lookup, and it forwards the very message that it received.

## What the model of 1,000 hosts found

`tests/feed/tree_model.h` runs the real switching logic over modelled links with 1 ms of delay.

- **Switching in a silence.** A candidate's progress was the end of what it held. When the towers fell
  silent and old slots expired, that fell to 0 on one candidate before another, and hosts moved.
  Progress now never goes back.
- **Losing the top of the tree.** With the lowest 100 of 1,000 hosts dead, three spares at a time,
  drawn from all lower hosts, took 1.26 s to heal it. The lowest survivors drew almost only dead hosts,
  and all others waited on them. Six at a time made my one test pass, by luck: over 20 seeds the
  median was still 1.12 s. Drawing every other spare from the 16 hosts just below brought it to 0.29 s.

The final logic, with 10% of 1,000 hosts and one tower struck at once, over 20 seeds each:

| Victims | Longest delay on another host: median, worst | Slots lost | Most streams from one relay |
|---|---|---|---|
| At random | 110, 271 ms | 0 | 14 |
| The whole first tier, and others at random | 280, 360 ms | 0 | 30 |
| The lowest 100 | 288, 295 ms | 0 | 17 |
| Half crashed, half in a partition of their own | 129, 278 ms | 0 | 16 |

Every cut host had proven its isolation 1.25 s after the cut.

## What real processes found

- **A herd at the end of every run.** Parents slowed their heartbeat from 40 to 250 ms without saying
  so first. Every candidate looked dead for a moment. One stray switch in a log gave it away.
- **Hearing is not reaching.** A host whose own packets were all lost went on hearing heartbeats for
  seconds, while its stream stalled for want of acknowledgements. It blamed the feed, and broke the
  99% promise. A candidate must now answer to count, and a switch asks all of them something.
- **Switching feeds overload.** I pinned the trial above to two cores, which the feed alone nearly
  fills. Every path was slow, so hosts switched about once a second, and each switch fetched a backlog
  that was already on its way. Now each move doubles the wait before the next, and spares wait a second
  while any candidate serves.

| On two cores | Switches | Bundles fetched | Slots missing on untouched hosts, of 3.8 million |
|---|---|---|---|
| Before | 2,221, 1,922 | 16,792, 16,581 | 973,000, 546,000 |
| Slower switching | 914 | 9,925 | 228,000 |
| And slower spares | 786, 781, 780 | 6,043, 8,414, 7,603 | 302,000, 125,000, 258,000 |
| And holes fetched sooner again | 824, 759 | 7,812, 9,265 | 356,000, 80,000 |

No untouched host claimed isolation in any of these runs, nor on one core, where almost nothing
arrived. A host counts only the time in which its own loop was running.

## What breaks first at 10,000 machines

This is arithmetic from the figures above, not a measurement. In calm, nothing changes: the tree has
five tiers for four, a relay still has 8 children and at most 32 links, and a tower has 8.

1. **Handshakes at a returning tower.** When both towers are away, every host tries them from 250 ms
   to 1 s, and an eighth of the hosts do after that. A tower that returns meets 1,250 to 10,000
   handshakes on the thread that airs. At an assumed millisecond each it would drop slots for seconds,
   and the first tier queues among the rest. The cure is to let only the upper tiers dial a tower, or to
   shake hands on another thread. The first weakens the proof of isolation for deep hosts.
2. **The collectors and the operator**, which have a link to every host and no tree. At 1,000 machines a
   collector used half a core, tunnel included, and 85% with 1,500-byte packets. So at 10,000 its one thread would be the first to fail in calm.
3. **Crowding after a mass failure.** The first relay to recover becomes the source of all that list
   it, for 5 s or more. That was 30 streams in the model, or 640 Mbit/s. Relays would need seats, as
   towers have.
4. **Large settings.** A host may fetch them from each of its three candidates.
   With 10 MB of traces that is 240 MB from every relay at the start of a run.

## The rules in detail, as of 0.6.0

### The tree

```
tower-1, tower-2  ->  host-1 to 8  ->  host-9 to 72  ->  host-73 to 584  ->  ...
```

A host's place in the tree is its number, but each that a run leaves out swaps places with one of the last.
Each host works out three candidates from its place, and stays linked to them. In the first tier they
are a sibling and both towers, which it reads at once and merges. Below that they are its parent and
two relays in other branches, and it reads from one. A parent holds each bundle until its block ends.
Every 100 ms it tells its children which slots it holds, and whether it still has a way to a tower.

| What a host sees | What it does |
|---|---|
| Its source's link closes or is silent for 400 ms, or the source loses its way to the towers | Switches |
| Its source has long lagged 400 ms behind another candidate | Switches |
| It lacks a slot that was on offer 400 ms ago, or that a new source has passed | Fetches it: oldest first, 200 kB at a time from each candidate, or as much more as brings three times the stream in a round trip |
| No candidate is of use, but it hears a relay nearer the towers | Leaves the search to that one, for 1 s |
| It hears none | Dials its silent links anew, and two of hosts 9 to 16, which turn to the towers |
| That has not helped after 400 ms | Tries six relays at a time, and the towers |
| It relies on a tower in place of its relays | Stays linked to both towers |
| A candidate has been of no use for 5 s | Tries spare relays until one is |
| A preferred candidate has been sound for 5 s | Goes back to it |

A silent link stands until a new dial is answered, so it survives a way that has only slowed. An unanswered dial stands
for 3 s, while others are made beside it every 30 to 150 ms, and more slowly in a long outage.

A tower feeds at most 16 hosts, those with the lowest places that it has heard in the last 0.8 s, whatever the size of the cluster. A
parent never waits for a child. Once a segment's or a second's worth of bundles is queued for it,
whichever is more, the child is skipped and must fetch.

Towers and hosts serve the feed to hosts and the operator alone.
[`feed.proto`](../../src/cluster/feed/protocol/feed.proto) has the messages, and
[`timing.h`](../../src/cluster/feed/timing.h) the times.

## Later rules, as of 6444f18c

- A tower feeds at most 16 hosts. A slot that has not come by the end of its block is missing for good, and until then holds back only its own block.
- A link takes TCP by itself where datagrams do not get through, or over a fifth are lost. If the kernel refuses BBR too, bundles take turns on 16 connections.
- Towers sign the run's settings, so any node can pass those on. After the last segment, parents still serve the settings and the time, so a host that returns late can report.
- A tower stays off air for a segment whose video file differs from the run's hash, and stops sending one for which the store answers with another plan than its disk has.
