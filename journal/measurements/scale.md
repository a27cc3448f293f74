# Scale: what we expected to break, and what did

## The problem

The product has to run as 40,000 processes on 1,000 machines, for a 90-minute match, and with a million
phones on one machine. Machines are dear, so we climbed: 24, then 100, then 1,000 once. The figures
of the second round are in [scale-0.2.0.md](scale-0.2.0.md); the sections before it tell of the first.

## Guesses and findings

| We expected | What happened |
|---|---|
| Handshakes of 991 hosts would swamp the collectors and the operator at the start | All were ready in a few seconds. A collector then used half a core, tunnel included, and 1.3 cores for a few seconds after its restart. |
| Killing 5% of the hosts would overload the surviving relays, as our model had one serve 30 streams | The busiest host's worst 5 s took 36% of its core, against 32% in calm. |
| Four tiers would be slower than three | 99% of slots took 39 ms on 1,000 machines and 37 ms on 100, though with larger network packets. The 20 ms bundle is most of it. |
| A lossy network would add delay, and nothing else | It broke the feed on one-core machines. See `feed.md`. |
| A million phones would be a matter of CPU alone | It was also a matter of counting receivers, below. |
| Something would leak over 5,400 segments | An allocator that never reused its holes was found before the match began. In the match only etcd grew. |

## Receivers and cores

With 27 cores, `run` chose 14 receivers for each of two hosts. Each needed 0.56 s of every second, so
whenever two shared a core both were late, while a third of the machine stood idle: 56,920 of 30
million outcomes were missed. Rounding down to 26 receivers missed none. One more run with 26, while
compilers filled the machine, missed 30%: receivers run at the lowest priority, and the verdict said so.

Without GFNI a million phones do not fit 32 cores. A phone costs 31 µs on one idle EPYC core, and 36
to 54 µs when all are busy. `run` refused that load unless forced, but its estimate comes from one
core, so its advice has a margin of a quarter on top of its slack.

## The matches

We ran two, with the same seed. The first began before a host that is cut off one way was recognised
as absent, and had 39,251 `feed` outcomes, all on struck hosts. The second had that fix, and
8,365.

Both ran on builds from before a fix to `explain`, which replayed a phone without slots that had come
late. The judge, using that `explain`, reported under "true layers" that two sampled phones of the
first match and three of the second could not be decoded again. Judged again from the same records
with the final program's `explain`, no rule was violated in either. Both builds also had seven type
names that were each defined twice, which AddressSanitizer found later. The second match ran commit
`516b1fe`; none ran on the first release itself.

## What the first round ran on

The 1,000 machines ran commit `aac77d3`, and the last 24 ran `71794df`. One recorded history of 100
machines was lost, because we gave the machines back before checking that it had been copied. That
run had 43 `feed` outcomes. The same faults were run again after the one-way fix, and had none.

## The second round

The lossy network was cured by [datagrams](../decisions/datagrams.md), and so everything was run again, this time
with the recorder on every run. [scale-0.2.0.md](scale-0.2.0.md) has these figures, and the first round's were:

| Run | First round | Second |
|---|---|---|
| 1,000 machines: 99% of slots, the busiest host, a tower's process | 39 ms, 31%, 4 to 5%, over TCP in 60,000-byte packets | 56 ms, 46%, 10%, in 1,500-byte packets |
| 100 machines, lossy from the start | 46% of outcomes lost | None |
| The match: outcomes changed by the feed | 8,365, on a clean network | None, at 1% loss |
| The match: a store member | 150 MB | 68 MB |
| A million phones without GFNI | 12 to 14% missed | 0 to 0.09%, and up to 5.6% on a busy host ([million.md](million.md)) |

The two runs on 1,000 machines differ in packet size and in their machines, so they do not show what
datagrams cost. On one cluster of 100, a relay's machine used less CPU with them than with TCP.

The first round also had 24 machines under 291 faults, three of them destroyed: `kept`, with 177 `feed`
outcomes after a cut that healed late. The second had 24 under 319 faults on the lossy network, which
found the errors about the first tier in [absence.md](../decisions/absence.md).

At 1,000 machines the judge first reported 20,885 phones that should have been absent. The fault log was
wrong. It came from each cut host's probe to the operator, but the partition reached the machines in two
waves 6 s apart, and those phones had every slot. The independent checker rewrote the log from the
probes and the machines' CPU, after seeing that complaint. The seconds at the cut's edges are unchecked.

The match ran `fd50ba4`. The machines ran `1864fee`, which adds the later fixes for a lost first tier and
the planner's new sample. The million phones and the 30,000 processes ran `d13784b`, which differs from
that only in refusing two kinds of damaged number.

## The third round

`487de11` ran on 1,000 machines at 1,040 slots, 1.7% above the smallest budget, with the feed ahead of
the air and the default spread. [A section below](#1000-machines) has the figures. We had
feared the operator's new time link to every host, which had never been tried with over 80. It cost
nothing that we could see.

The fault log holds the outer times of each step: the partition was asked for at 104 s and complete at
120 s, and the heal took from 136 to 151 s. We chose a slack of 16 s from that before judging. With
0.5 s the judge wants absence in segments 107 to 109 and 147 to 149, within those steps, where the
phones still had, or again had, every slot and equalled `simulate`. It finds nothing else.

The 90-minute match ran `0622363` on two cores of a busy machine: 8,000 phones on 4 hosts, 1,040 slots
and 214 faults. It was `kept`, with nothing unreported, no `feed`, and 1,431 of 43 million outcomes
`missed`. It was not recorded or judged. In segments 525 and 526, 8,000 outcomes on all four hosts were
`paused` with no fault to explain it; we did not find out whether the machine had stalled. Hosts stayed
at 12 MB, collectors at 4 to 6 and towers at 30 to 37. Store members crept from about 34 to about 40.

## Measurements from before 0.6.0 was finished

### Choosing a cluster

This advice is that of 0.3.0, and `run` now asks for more cores.
For Kestrel Arena's 2,500 slots, a stream of 21 Mbit/s. [Performance](../../docs/figures.md) has what a phone costs, there
and in other scenarios.

| You want | Machines | Options |
|---|---|---|
| 40,000 phones | One, with 2 cores (4 without GFNI) and 1 GB | None |
| 1,000,000 phones | One, with 32 cores and GFNI | `--phones 1000000` |
| 4,000 phones, each its own process | One, with 12 cores and 8 GB | `--phones 4000 --hosts 100 --receivers-per-host 40` |
| 40,000 phones under real machine faults | 8 + 15 hosts of one core, and the operator's | `--cluster` |
| 40,000 phones, each its own process | 8 + 991 hosts of one core, and the operator's | `--cluster --receivers-per-host 41` |

| Part | CPU | Memory | Network |
|---|---|---|---|
| Receiver | 0.35 to 0.6 ms a segment, and its phones | Under 1 MB with one phone | None |
| Host | 1.4% of a core, or about 10% as a relay | 25 MB | One stream in, or two in the first tier; up to 8 out, and more after a failure |
| Tower | 10% of a core, and planning | 90 MB | 8 streams out, and at most 16 |
| Store member | 2% of a core | [About 35 MB](../decisions/store-ledgers.md#time-and-space) | Little |
| Collector | [A tenth of a core](../decisions/collectors.md#collectors) for 1,000 hosts | 10 MB with 6 hosts, 100 MB with 1,000 | Little |

One host in eight is a relay, and needs 200 Mbit/s out. A host of the first tier needs 50 Mbit/s in.
Put the cluster and its operator in one data centre if you can, and let UDP pass between the machines.

### 1,000 machines

```sh
layercast run examples/kestrel-arena.toml --set budget=1040 --segments 150 \
  --cluster arena --receivers-per-host 41 --out run
```

With release 0.3.0, 991 hosts ran 40,000 one-phone receivers, on virtual machines of one core and a
network that lost nothing. The run was on air 12 s after the command. At about 100 s, 50 hosts lost power for 20 s. At
about 110 s, 50 others were cut off for 37 s. Both sets had hosts of the feed's upper tiers.

| Figure | Value |
|---|---|
| Verdict | `kept`; the lowest group had 99.7% |
| Present outcomes | 5,880,854, each equal to `simulate`'s. None was `feed`, `missed` or unreported. |
| Absent outcomes | 43,050 `down` and 76,096 `cut_off`, all on struck hosts |
| Feed delay: median, 99%, 99.9% | 9, 13 and 484 ms, of a lead of 2 s |
| Acknowledgement: median, 99% | 77 ms, and 12 s for hosts that waited out the cut |
| A collector during the faults | 7 to 13% of a core, and 100 MB |

The run was recorded and [judged](../../docs/promises.md) with `--slack 16`, since a partition took 15 s to reach
all machines. It broke no rule.
