# Speed as of release 0.2.0

The benchmark logs of commit `0131134`, from its `bench/run`. Its planner chose copies and sparse rows,
and its scenarios ran at their own budgets, not the smallest. [Performance](../../docs/figures.md) has
the current figures.

Except under [On a second CPU](#on-a-second-cpu), the figures are from one core of an Intel Xeon
(Emerald Rapids, 3.0 GHz, GFNI) in a virtual machine whose other cores were busy. Compare figures
only within a table.

## Phones per core

Layercast's figure is all the CPU time of `simulate --threads 1` for each phone and segment:
planning, encoding, the channel, elimination, hashing and storing the outcome.

The peer is `bench/peer/isal_peer.cpp`, a tuned decoder of the dense systematic code on Intel's
ISA-L. Its figure is decoding alone, under independent loss at each group's mean, for the layers that
Layercast's phones reached. It is built on conda-forge's ISA-L 2.32, which has GFNI kernels and which
`bench/run` fetches if `micromamba` is installed. Only the last row compares the same code.

Microseconds, as the median and the range of three alternating runs (`bench/run goals`):

| Scenario | Code | Layercast | ISA-L 2.32 | Ratio |
|---|---|---|---|---|
| kestrel-arena | the planner's | 14.0 (13.9 to 14.0) | 131.7 (131.5 to 132.0) | 9.43 |
| tight-cell | the planner's | 47.8 (46.9 to 47.9) | 112.4 (112.3 to 113.8) | 2.35 |
| kestrel-arena | systematic, dense | 87.1 (86.9 to 87.3) | 131.9 (131.7 to 132.5) | 1.51 |

At 14 µs a core carries about 70,000 of Kestrel Arena's phones in real time. Most of that time is
hashing each phone's 500 kB. Each phone costs more when all cores are busy and share their caches.

The planner gives short runs and small crowds denser codes, to keep their risk low. With
`--segments 10`, tight-cell costs about 63 µs.

## Threads

`simulate examples/kestrel-arena.toml --threads N --segments S` on the Xeon's 32 cores, which were
idle for this table. One run each:

| Threads | Segments | Seconds | Share of a linear speed-up |
|---|---|---|---|
| 1 | 30 | 19.9 | 100% |
| 8 | 120 | 10.4 | 95% |
| 16 | 240 | 10.4 | 95% |
| 32 | 480 | 12.5 | 79% |

The first plan takes half a second on one thread, so shorter runs gain less.

## Without GFNI

The same, with `LAYERCAST_KERNEL=avx2`, against Debian's ISA-L 2.30 held to its AVX2 kernels
(`bench/run avx2`). The peer always decodes GF(256).

| Scenario | Code | Layercast | system ISA-L, AVX2 | Ratio |
|---|---|---|---|---|
| kestrel-arena | the planner's | 20.6 (20.6 to 20.9) | 385.1 (385.1 to 385.3) | 18.67 |
| tight-cell | the planner's | 105.4 (100.6 to 105.7) | 335.4 (325.1 to 337.5) | 3.18 |
| kestrel-arena | systematic, dense | 303.2 (301.4 to 304.9) | 387.0 (387.0 to 387.1) | 1.28 |
| kestrel-arena | systematic, dense GF(2) | 125.1 (125.1 to 125.6) | 386.7 (386.2 to 403.8) | 3.09 |

## On a second CPU

These figures are from virtual machines with 32 vCPUs of an AMD EPYC (family 25, 2.45 GHz,
512 kB of L2 a core). It lacks GFNI, so the kernel is `avx2`. The machines were idle, but their
hosts had other tenants. Here and under [Threads](#threads), Kestrel Arena's 40,000 phones had a plan
of 269 multiply-adds, where the planner now gives 135. On the Xeon that plan takes a fifth more time.

Microseconds for each phone and segment, from one run of `bench/run goals --repeats 1`:

| Scenario | Code | Layercast | ISA-L 2.32 | Ratio |
|---|---|---|---|---|
| kestrel-arena | the planner's | 24.8 | 288.0 | 11.60 |
| tight-cell | the planner's | 90.1 | 247.6 | 2.75 |
| kestrel-arena | systematic, dense | 302.4 | 292.9 | 0.97 |

On the peer's own code, Layercast is no faster here, and misses its goal of 1.5 times.

### The largest crowd

`run examples/kestrel-arena.toml --phones N --force` on the EPYC's 32 vCPUs:

| Phones | Runs | Runs that missed nothing | Most outcomes missed | CPU for each outcome |
|---|---|---|---|---|
| 800,000 | 5 | 5 | 0 | 30 to 32 µs |
| 900,000 | 3 | 2 | 0.003% | 26 to 31 µs |
| 950,000 | 3 | 1 | 0.7% | 28 to 31 µs |
| 1,000,000 | 4 | 1 | 0.09% | 27 to 29 µs |

The hosts differed in speed and load. All four verdicts of the last row were `kept`, but on a busy
host a million can miss several percent. Hashing alone takes 15 µs with every vCPU at work. Without
`--force`, `run` refuses a million here: it measures 28 to 30 µs, and keeps a fifth as slack.

### The speed-up of `simulate`

One run of `bench/run threads` on the EPYC at commit `74aee59`, with 40,000 of Kestrel Arena's phones
for each thread. The multiply-adds are a phone's mean, from `layercast plan --phones N --json`.

| Threads | Seconds | Share of a linear speed-up | Multiply-adds |
|---|---|---|---|
| 1 | 36.7 | 100% | 269 |
| 8 | 50.5 | 73% | 661 |
| 16 | 34.1 | 108% | 156 |
| 32 | 74.1 | 49% | 879 |

The goal is 80% of linear on physical cores, and this table misses it at 8 and 32 threads. Its rows
do unequal work, because at that commit the planner picked a different code for each size of crowd.
It now gives all four crowds [the same plan](#planning), of 135 multiply-adds.

With the crowd held at 40,000, a phone-segment takes 26 to 28 µs of CPU with 8 threads and 39 to
41 µs with 32, in three runs each. Against one thread's 24.8 µs, that allows at best 89 to 97% of
linear with 8 threads, and 61 to 64% with 32. The vCPUs behave like pairs that share a physical core.

### `run` against `simulate`

CPU seconds of every process for `examples/kestrel-arena.toml` on the EPYC, from `cpu_seconds`:

| `run` | `simulate` | Ratio | `simulate --threads 8` | Ratio |
|---|---|---|---|---|
| 48.7 | 48.7 | 1.00 | 31.6 | 1.54 |
| 39.8 | 46.7 | 0.85 | 30.8 | 1.29 |
| 45.9 | 47.5 | 0.97 | 33.4 | 1.37 |

The goal is at most 20% over `simulate`. It is met with both commands' defaults, where `simulate`
pays for keeping all 32 vCPUs busy. It is missed against `simulate` on 8 threads.

Milliseconds from a segment's end to its verified decode, from one run of `bench/run cluster` at
`74aee59`, which kills `host-1` at 10.5 s for 3 s. The deadline is 1,000 ms. Phones on a dead host
decode nothing, and have no time.

| Command | CPU over `simulate`'s | Median | 99% | 99.9% | Missed |
|---|---|---|---|---|---|
| `run` | 1.01 | 132 | 312 | 328 | 0 |
| `run`, with a host killed | 0.96 | 134 | 292 | 332 | 0 |

## Packet sizes, layer sizes and losses

Microseconds for one systematic layer under independent loss (`bench/run sizes`). Layercast's
figures include the channel and the hash, which the peer's leave out; they are most of the time
where little is lost. A sparse row has up to 10 of the lost packets on average. In brackets is what
the planner's cost model expects.

| Bytes | Packets | Loss | ISA-L 2.32 | Dense | Sparse | GF(2) |
|---|---|---|---|---|---|---|
| 100 | 30 | 1% | 0.0 | 0.3 (0.2) | 0.3 (0.2) | 0.3 (0.2) |
| 100 | 30 | 20% | 0.7 | 0.8 (0.9) | 1.0 (1.3) | 1.0 (0.9) |
| 100 | 30 | 60% | 2.0 | 2.0 (2.5) | 5.0 (3.6) | 2.5 (2.4) |
| 100 | 250 | 1% | 1.4 | 1.9 (2.1) | 1.9 (2.4) | 2.0 (2.0) |
| 100 | 250 | 20% | 31.2 | 13.7 (15.2) | 19.4 (17.2) | 10.6 (12.2) |
| 100 | 250 | 60% | 144.9 | 59.7 (72.9) | 49.8 (42.4) | 62.2 (64.0) |
| 100 | 2000 | 1% | 92.2 | 40.9 (42.0) | 68.0 (56.5) | 25.7 (32.2) |
| 100 | 2000 | 20% | 3626.2 | 907.1 (1084.8) | 248.2 (237.6) | 797.6 (893.8) |
| 100 | 2000 | 60% | 52773.2 | 11623.9 (18248.8) | 1332.4 (2381.4) | 12146.9 (17678.8) |
| 1000 | 30 | 1% | 0.0 | 0.8 (0.7) | 0.7 (0.7) | 0.8 (0.7) |
| 1000 | 30 | 20% | 1.8 | 2.4 (2.5) | 1.8 (2.3) | 2.7 (2.1) |
| 1000 | 30 | 60% | 5.8 | 6.1 (5.6) | 7.0 (5.8) | 6.3 (4.6) |
| 1000 | 250 | 1% | 5.2 | 9.2 (9.7) | 7.2 (8.2) | 9.0 (8.5) |
| 1000 | 250 | 20% | 109.9 | 53.5 (62.4) | 40.4 (40.5) | 32.5 (38.3) |
| 1000 | 250 | 60% | 369.1 | 176.5 (182.8) | 85.3 (79.1) | 115.9 (112.0) |
| 1000 | 2000 | 1% | 738.5 | 276.9 (261.2) | 293.3 (200.4) | 176.1 (183.4) |
| 1000 | 2000 | 20% | 13085.3 | 3222.7 (3276.7) | 674.7 (535.2) | 1730.0 (1748.9) |
| 1000 | 2000 | 60% | 73898.0 | 19669.8 (24565.6) | 2464.0 (3475.9) | 15421.1 (20005.5) |
| 1400 | 30 | 1% | 0.0 | 1.0 (0.9) | 0.9 (0.9) | 1.0 (0.9) |
| 1400 | 30 | 20% | 2.4 | 3.3 (3.1) | 2.3 (2.8) | 3.4 (2.7) |
| 1400 | 30 | 60% | 7.3 | 8.5 (6.9) | 8.2 (6.7) | 8.1 (5.5) |
| 1400 | 250 | 1% | 6.9 | 12.3 (13.0) | 9.4 (10.6) | 12.6 (11.3) |
| 1400 | 250 | 20% | 135.7 | 72.7 (82.1) | 51.4 (50.3) | 39.9 (49.2) |
| 1400 | 250 | 60% | 472.4 | 240.7 (229.4) | 102.5 (94.7) | 132.6 (132.4) |
| 1400 | 2000 | 1% | 840.0 | 425.1 (357.2) | 502.9 (263.1) | 280.7 (249.2) |
| 1400 | 2000 | 20% | 16971.5 | 4359.2 (4216.0) | 1008.1 (666.5) | 2181.4 (2115.4) |
| 1400 | 2000 | 60% | 91852.6 | 22042.8 (27272.7) | 3008.6 (3940.3) | 16958.0 (21002.6) |

To time an allocation of your own, give it to `phone_bench`, which `bench/run` builds:

```sh
build/bench/phone_bench examples/kestrel-arena.toml --segments 8 --phones 3000 \
  --packets 432,414,570,1084 --copies 2,2,3,3 --density 0.3,0.15,0.15,0.08
```

## Planning

Slots, kbit/s and a phone's mean multiply-adds from `layercast plan`. "Dense" is the same with
`--set coding.scheme=systematic`.

| Scenario | Smallest budget | At the promise | Mean kbit/s | Dense | Multiply-adds | Dense |
|---|---|---|---|---|---|---|
| kestrel-arena | 1,410 | 1,211 | 3,982 | 3,990 | 135 | 14,325 |
| tight-cell | 752 | 736 | 3,719 | 3,722 | 2,267 | 11,652 |
| same-average | 907 | 848 | 3,889 | 3,896 | 3,055 | 16,135 |
| long-fades | 1,648 | 1,399 | 3,984 | 3,986 | 2,966 | 17,288 |

Kestrel Arena's multiply-adds by `--phones`. Below 1,000 phones, packets go to lowering the risk.

| Phones | 40 to 200 | 400 | 700 | 1,000 to 20,000,000 |
|---|---|---|---|---|
| Multiply-adds | about 5,100 | 538 | 415 | 134 to 135 |

CPU milliseconds on one core, from `ninja -C build planner_bench` and
`build/bench/planner_bench examples/NAME.toml --segments 100`. A tower starts from a hint. Further
segments vary by 20% in each layer. Each figure is the median of three runs on a busy machine.

| Scenario | `plan` | First plan | With a hint | Further segment: median | Slowest of 99 |
|---|---|---|---|---|---|
| kestrel-arena | 501 | 539 | 186 | 63 | 108 |
| tight-cell | 158 | 114 | 86 | 24 | 181 |
| same-average | 149 | 129 | 85 | 17 | 97 |
| long-fades | 130 | 152 | 80 | 15 | 93 |

Kestrel Arena takes about a quarter longer with AVX2 alone, and up to twice as long without it.
Assessing 5,400 of its segments that vary by 30% takes 1.2 s. Time grows with the groups, and with
the budget times the source packets: 256 groups take 12 s, and 27,000 source packets in 60,000 slots
take 25 s.

`build/bench/planner_survey --first 300 --count 40 --most-packets N` sets the planner against a slow,
plain search on random scenarios: 1 to 8 layers, 1 to 16 groups, and segments of 50 ms to 4 s. The
plain search spreads packets evenly and needs no certificate. The figures are the planner's over its.

| Most packets in a layer | Scenarios | Budget: mean | Range | Bitrate: mean | Range |
|---|---|---|---|---|---|
| 8 | 40 | 1.000 | 0.964 to 1.053 | 1.000 | 0.9997 to 1.0003 |
| 100 | 40 | 0.998 | 0.923 to 1.008 | 1.000 | 0.9987 to 1.0009 |
| 1,000 | 37 | 0.998 | 0.956 to 1.009 | 1.002 | 0.9991 to 1.034 |

Where the planner needed over 1% more, it was one slot. Three of the largest scenarios are left out
because the comparison took over 90 s.
