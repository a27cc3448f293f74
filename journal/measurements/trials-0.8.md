# The trials of 0.8.0 on separate machines

Stand-ins had never run on separate machines, and the brief's own scale had never ended `kept`. The questions and the pass marks were written before the runs.
Every run is recorded and [judged](../../docs/internals/testing.md#on-separate-machines), and compared with `simulate`. The fault log has the outer times of each step,
and the slack is the longest step, rounded up. The operator and the recorder are on the larger side of a cut.

## The first pilot

Do the scripts, the recorder and the judge work where machines really vanish? Some twenty machines of one core take all the faults of both trials.
It has no pass mark of its own, but whatever it shows is mended before a large cluster is rented.

## The brief

Do 40,000 receiver processes on 1,000 machines of one core keep the promises? One machine allows 32,768 processes, and fewer machines would not show what 991 hosts cost
a collector that decides on their stand-ins, or a feed of four tiers.

Kestrel Arena runs for 400 segments at its smallest budget, on a pool of 991 hosts in three zones. One zone is cut off for about a minute, with a tower, a store member and a collector.
Later 99 hosts are destroyed, one of the first tier among them.

**It passes** if it ends `kept` without `--force` and with no step by hand, and violates no rule.

## Cheap machines

Can at most 60 rented machines carry 5,000,000 phones through the loss of a third, and on how few cores? One machine holds a fifth of that crowd, and its dead hosts' cores go to the others.

Kestrel Arena runs for 240 segments at 0.5% above its smallest budget, with `--survive 0.34`. A tenth of the hosts run at half speed for 30 s. Then a third are destroyed together,
and new ones join two minutes later, under keys from `add-hosts`.

**It passes** if `run` accepts it without `--force`, it ends `kept`, no phone is out for more than two segments in a row, and every other outcome equals `simulate`.
The goal is 240 cores for the hosts.

## The second pilot

The large cluster can be had once, and its tunnels behave otherwise above 256 machines: a first packet to a peer can take seconds. Does a failover survive that, and does a collector's
machine keep up with the beats? So 291 hosts take the brief's faults first, for 200 segments.

One of those machines stood still for 0.13 s, which the judge could not know. So from then on each machine also runs a witness of its own stalls, and those of over 60 ms go into the fault log as pauses.

# Results

The five million phones were [run again](trials-0.8-again.md) after the bugs below were mended.

All machines were virtual, with AMD EPYC cores of several kinds, and were joined by tunnels with an MTU of 1,500. Those take some of each machine's CPU. No run was forced.

## Pilots

| Program | Machines | Phones | Segments | Faults | Verdict | Unlike `simulate` | Most segments out |
|---|---|---|---|---|---|---|---|
| e09af1e2 | 24 | 600 processes | 130 | A zone's cut of 30 s, one host halved, one destroyed | `kept` | 40 in doubt | 1 |
| e09af1e2 | 23 | 154,000, by `--fit --survive 0.34` | 150 | Two halved, 4 of 14 destroyed, two newcomers | `kept` | 34,121 in doubt, 28,656 missed, 9,789 gone | **Over 2** |
| 6740e5fe | 300 | 11,746 processes | 200 | A zone's cut of 51 s, 29 of 291 destroyed | `kept` | 1,171 in doubt, 40 paused | 1 |

The second's first two tries never aired: 500,000 phones were refused, and `run` then halved its 40 receivers a host by itself. They showed:

- **A halved host kept too many phones:** [Z1600](../bugs/Z1600-a-halved-core-is-overrated.md).
- **A lost host's doubt was charged to no fault:** [Z1601](../bugs/Z1601-a-lost-hosts-doubt-has-no-fault.md).
- **The judge raised false alarms as a cut healed,** under "counted once": 200 in the first pilot and 4,509 in the third. A host that still hears its zone's collector claims its cut in another field, which the judge
  did not read. Nor did it know that the guests of such a batch, or of one that no clock confirms, count for nothing. Every outcome in question equalled `simulate`, and only the host that it was credited to differed.
  The lab's cuts heal at once, so its zones never leave such a batch. Both allowances need a logged fault that excuses that host's absence.
- With that, the third pilot violates one rule: the 40 phones that were `paused` while their machine stood still. It had no witness yet.
- Our first shared simulation differed from the run in 1% of its outcomes. It had joined the run without the planner's hint, and so made other plans. `simulate` itself agreed with the run.

## The brief

```sh
layercast run examples/kestrel-arena.toml --set budget=965 --segments 400 --phones 40000 --receivers-per-host 45 --cluster arena --out run
```

The program was 6740e5fe, and it ran once. It had 991 hosts and three store members of one core, two towers of 2, three collectors of 6 and an operator of 8.
The cut of 330 hosts began at 65 s and took 21 s to spread. It began to heal at 141 s, which took 34 s. The 99 hosts were destroyed at about 309 s.

**It was `kept`, with no step by hand, and needs no excuse. But it misses its pass mark by 121 outcomes,** which violate "absence by evidence". No other rule was violated.

Those are three hosts that were `paused` for a segment each. Their logs tell of stalls of 0.08 to 0.10 s, and their witnesses of none. A witness looks every 25 ms, and logs only gaps of over 85 ms.
So it may have missed them, or a host's process alone was held up. We cannot tell. The other 27 such absences had a witness. The slack was 34 s, which makes the judge lenient around every fault.
The counts below do not depend on it.

| | This run | [0.6.0's](trials-0.6.md), of 600 segments |
|---|---|---|
| Equal to `simulate` | 15,994,795 of 16,000,000 | |
| `missed`, `feed` and unreported | 0, 0 and 0 | 12, 4,043 and 196,004 |
| `in_doubt` | 3,996: one segment of each lost phone | 45,528 |
| `cut_off` and `gone` | 0 and 0 | 919,080 and 817,927 |
| `paused` | 1,209, in 30 stalls of single machines | |
| Stood in | 1,444,889 | |
| Phones that were out for one segment, for two, and for more | 4,723, 40 and 0 | |
| The worst group | 99.70%, where 99.73% was predicted | 99.52% of what was reported |
| From the last deadline to the verdict | 20 s | 140 s |

The cut cost no phone a segment. The zone's tower sent for as long as its plans lasted, and stand-ins had its phones by then.

### Where the time goes

A segment's times are those of the median segment.

| | Took | Limit | Half of the hosts | 90% | The last |
|---|---|---|---|---|---|
| The whole command | 453 s | 401 s | | | |
| Machines are timed, from the command's start | | | 12.7 s | 12.8 s | 13.1 s |
| Hosts know the run and its time | | | 27.3 s | 27.3 s | 27.3 s |
| On air | 32.6 s | | | | |
| A segment's slowest bundle arrives, from its sending | | About 1 ms for each of four hops | 19 ms | 29 ms | 105 ms |
| A segment is played, from its opening | | 0.5 ms, at the floor of 13 µs a phone | 780 ms | 781 ms | 792 ms |
| Its report is acknowledged, from its sealing | | About 3 ms | 114 ms | 144 ms | 220 ms |
| The verdict, from the last deadline | 19.6 s | | | | |

| The hosts' cores | Phones and their host | Kernel and sending | Other programs, with the tunnel | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Until 90% have played | 5.3% | 10.4% | 2.7% | 0.3% | 1.0% | 80.3% |

**The hosts wait, and by design.** Receivers begin in waves that end at 780 ms, so that 41 processes never meet within the margin. The last hosts were those whose machines stall:
host-820 was last in 26 segments, and stood still eleven times. A phone's decode took 1 ms, and 3 ms for the slowest 1%. Outside the cut, the slowest 1% of acknowledgements took 210 ms.

By its log, of the 52 s beyond the limit about 22 go to two rounds of the operator's handshakes, one for the timing and one for the run. It has one thread for them. Then 5 s are a countdown that grows with the hosts.
After the last deadline it waits 6 s for the lost hosts, and the rest is fetching and judging. Most samples were cut short at about 400 s, to fit the copy.

| On air | Cores | With its machine's kernel and tunnel | At 291 hosts |
|---|---|---|---|
| The operator | 0.62, and 1.06 while the cut healed | 2.9, with the recorder | 0.20 |
| A collector | 0.37, and up to 0.81 while the cut healed | 1.7 | 0.12 |
| A tower | 0.09 | | 0.07 |
| A host, and its 41 receivers | 0.05 and 0.02 | 0.17 | 0.04 and 0.02 |

Both grow in a straight line. **So at 5,000 hosts the operator would need 3.1 cores and a collector 1.9, where the goal is half of one.** The operator's one thread fills near 1,600 hosts on such machines.
That is worse than [the estimate from loopback](../decisions/stand-ins.md#datagrams-gained-less-than-the-prototype-promised), and was not worked on.

### What else it showed

- **One host stood in for the whole zone,** with 13,320 guests. Rooms ranged from 8,152 to 55,112 phones, the median was 23,345, and a collector deals to the most free room. That host used 0.16 cores and missed nothing.
  But its loss would have cost all those phones another segment. Dealing by the share of the room that is used would spread them, and was not tried.
- Rented machines stand still. The witnesses logged 91 stalls of over 60 ms in about 500 s, and hosts noticed others. In all, 30 made a host's phones `paused` for a segment.
- By reading, one host that starts its receivers too slowly refuses a run with `--receivers-per-host`, although the run could spare it. None of the 991 did.

## Cheap machines

```sh
layercast run examples/kestrel-arena.toml --set budget=970 --segments 240 --phones 5000000 --survive 0.34 --min-hosts 30 --cluster arena --out run
```

Hosts had 6 cores, and nine more machines had about 20 for the operator and the back end. With 51 hosts, `run` had room for 7.6 million phones. It refused 33 hosts, with room for 4,966,303.
**It accepted 34, which is 204 cores where the goal is 240,** or 24,500 phones a core. The runs on 40 hosts needed no `--min-hosts`.

A tenth of the hosts were halved for 30 s from about 20 s on. A third were destroyed at about 70 s, and four newcomers joined two minutes later.

**All four runs were `kept`, and all miss the pass mark:** phones were out for far more than two segments.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Program | 72ce9da5 | 8434dc21 | 8434dc21 | That, with the fix of [Z1602](../bugs/Z1602-the-last-guest-receiver-starves.md) |
| Cores, and hosts lost | 204, 11 of 34 | 204, 11 of 34 | 240, 14 of 40 | 240, 14 of 40 |
| Stood in, of 1,200 million | 261 million | 258 million | 296 million | 309 million |
| `gone` | 15,967,966 | 16,119,983 | 7,802,907 | 1,401,155 |
| In doubt | 962,257 | 1,442,316 | 400,797 | 37,661 |
| Those two, of what the lost hosts owed | 6.1% | 6.4% | 2.7% | 0.5% |
| `missed` | 6,231 | 11,334 | 34,076 | 779,897 |
| Phones that were out for over two segments in a row, and the longest time | 625,812 and 16 | 673,768 and 31 | Not counted | 47,518 and 70 |
| Violations of isolation | Not judged | 11,334 | 2,022 | 779,897 |
| Needs excuses | Yes | Yes | No | No |
| The slowest 1% and 0.1% of decodes, after the segment's end | 936 and 984 ms | 936 and 984 ms | 888 and 976 ms | 492 and 936 ms |
| The slowest 1% of acknowledgements | 1,360 ms | 880 ms | 840 ms | 85 ms |
| CPU for an outcome | 24.4 µs | 24.3 µs | 25.4 µs | 23.7 µs |
| From the last deadline to the verdict | 46 s | 52 s | 44 s | 28 s |

The judge found no other rule violated. It had a slack of 1 s, and its fault log lacked the witnesses' stalls. In runs 2 to 4, every outcome that was not `gone`, in doubt or `missed` equalled `simulate`.
Run 1's recorder ended at its first plan: dealt rows had just taken a byte from each layer of a plan, and the checker did not know. That is mended.

- We first blamed the room that hosts offer, which is [Z1500](../bugs/Z1500-stand-ins-offer-less-than-sizing-counts.md). Run 2 has the reserves of [Z1703](../bugs/Z1703-a-dip-withholds-room.md), and **they gained nothing here.**
- We then blamed the load, and gave run 3 the goal's 240 cores. Phones still went unplayed beside idle cores, which showed Z1602.
- Run 4's misses are one host's, which was timed at nearly twice the median: [Z1603](../bugs/Z1603-a-host-that-reads-too-fast-keeps-its-phones.md). It had no guests in most of those segments.
- 204 cores may be too few even so. In run 2 the survivors were timed at 5.78 million phones, but at 24.3 µs and 5.65 cores each they play 5.35. That leaves 7%. The fix was not run at that size.
- [Z101](../bugs/Z101-replays-delay-a-large-verdict.md) is smaller and not gone. Without stand-ins the verdict took 282 s. Now 10 s pass until judging begins, judging takes about 17 s, and the rest is replays.
- The slow acknowledgements came only in the runs with many absences. They are not traced.

### Where the time goes

A segment's times are those of the median segment. Calm is segments 2 to 19, and after the loss is 80 to 184. A block's deadline is 2,000 ms after its opening.

| | Took | Limit | Half of the hosts | 90% | The last |
|---|---|---|---|---|---|
| The whole command, in runs 2 and 4 | 304 and 275 s | 241 s | | | |
| Run 2: machines are timed, from the command's start | | | 6.8 s | 6.8 s | 6.9 s |
| Run 2: on air | 10.8 s | | | | |
| Run 2: a segment is played, calm | | 320 ms | 790 ms | 822 ms | 892 ms |
| The same, after the loss | | 470 ms | **1,985 ms** | 1,986 ms | 1,987 ms |
| Run 4: a segment is played, calm | | 270 ms | 769 ms | 790 ms | 903 ms |
| The same, after the loss | | 420 ms | **862 ms** | 1,382 ms | 1,986 ms |
| Run 4: its report is acknowledged, after the loss | | About 3 ms | 57 ms | 62 ms | 65 ms |

The limits take [the floor of 13 µs a phone](where-time-goes.md#the-limits) on the cores that are left. That was counted for the rows before dealt ones. A phone's CPU time is now 1.9 times that floor, where it was 2.8.
`simulate` took 20.8 µs on the machines of run 1. Five seconds of run 2's start were a wait for two hosts of its pool that were never started.

| The hosts' cores, until 90% have played | Phones and their host | Kernel and sending | Other programs | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Run 2, calm | 58.8% | 3.0% | 0.4% | 0.1% | 0.4% | 37.4% |
| Run 2, after the loss | 85.3% | 4.8% | 0.5% | 0.0% | 0.5% | 9.0% |
| Run 4, calm | 50.8% | 3.1% | 1.6% | 0.1% | 0.1% | 44.3% |
| Run 4, after the loss | 76.0% | 3.6% | 0.4% | 0.0% | 0.1% | 19.9% |

Calm machines wait for the next block, with the room that `--survive` keeps. After the loss, run 2's idle cores were those that its guests could not use. In run 4 the time is in the tail:
host-2 was last in 89 segments of 105, with 38,700 phones a core where the median host had 19,900 of its own. A collector used 0.2 cores, and the operator 0.5 to 1.2 with its replays.
