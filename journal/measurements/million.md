# A million phones without GFNI

Figures are from virtual machines with 32 vCPUs of an AMD EPYC (family 25, AVX2, 512 kB of L2), unless
we name the Xeon. Each table had its own machine, and their hosts had other tenants. The same program
could take 30 µs and 35 µs within a minute, so compare only within a table.

## The problem

A million phones on 32 vCPUs leave each about 30.5 µs, once the feed's delay and the other nodes are
taken off. Commit `74aee59` needed 35 to 40 and missed 11 to 23% of its outcomes. `perf` gave 67% to
the hash, 13% to sparse multiply-adds and 4% to finding the packets heard. The channel took about
1.5%, and hosts, towers, stores and collectors together 1.7%.

## The floor

Microseconds to hash one phone's 501 scattered packets, in two runs (`million-trials.patch`):

| Way | 1 thread | 32 threads |
|---|---|---|
| As it was | 21.2, 20.5 | 31.5, 29.0 |
| The same, on packets that are all in L1 | 20.2, 21.5 | 25.3, 24.3 |
| **Packets joined by masked loads, and a true multiply** | 12.7, 15.4 | 24.2, 22.8 |
| The same with a blend, which reads past a packet's end | 13.1, 16.0 | 26.0, 23.4 |
| Masked loads without prefetching | 16.7, 16.4 | 26.5, 27.3 |
| Masked loads, 16 phones hashing each whole layer in turn | 12.4, 12.8 | 22.3, 22.4 |
| Only reading the bytes | 9.0, 9.2 | 17.3, 15.4 |
| Masked loads, on packets that are all in L1 | 10.6, 9.8 | 15.6, 15.1 |

The last row is the floor. XXH3 needs ten AVX2 operations for 64 bytes, and a core does four a cycle.
It touches no shared cache and still slows by half with 32 threads, so we take the vCPUs to be pairs
of threads on one core. Half of a phone's time is therefore gone before it decodes anything.

We had blamed the cache for the slow single thread, and the second row shows that we were wrong. A
stripe that straddles two packets was put together in memory, and its load waited for both stores. GCC
had also turned the scramble's multiply into 14 shifts and additions. The GFNI kernel has neither fault.

## Phones abreast

With those mended, the cache did matter. One phone's packets fill the L2 that two vCPUs share, so each
phone read them from L3 again. Even one layer is too large. Phones now go up the layers eight abreast,
and take turns to hash 32 kB. Each has its own radio, recovered packets and hash state.

Microseconds in `simulate --phones 1000000 --segments 2` on 32 threads, three runs each:

| Abreast | kB in a turn | Every slot tested | **Lost packets found 64 slots at a time** |
|---|---|---|---|
| 1 | | 32.4, 32.5, 30.7 | 29.2, 30.8, 28.6 |
| **8** | **32** | 27.9, 27.9, 27.4 | 26.6, 27.3, 23.4 |
| 8, again | 32 | 28.0, 27.2, 26.6 | 26.9, 25.2, 26.4 |
| 16 | 16 | 27.5, 27.8, 25.7 | 25.9, 26.7, 23.8 |
| 16 | 32 | 29.1, 27.9, 25.0 | 25.7, 28.9, 23.6 |
| 16 | 64 | 27.7, 28.3, 25.7 | 26.7, 27.9, 25.7 |
| 32 | 32 | 29.3, 27.3, 25.4 | 25.9, 27.5, 24.2 |

More than eight gained nothing beyond the noise, and each needs its own buffer. The right column
showed no clear gain on the Xeon, and we had thrown it away before this table brought it back.

On one Xeon core, with 2 MB of L2, eight abreast took 20.0 µs against 19.7, so the GFNI kernel still
plays one phone at a time. Before the right column's change, seven alternating runs there gave
medians of 17.1 µs for both `74aee59` and the new code, 62.9 and 62.4 for the tight cell, and 89.0 and
90.2 for the dense code.

## Receivers for each core

At 27 µs the machine had a tenth to spare and still missed. We put that down to vCPUs of unequal speed:
with one receiver each, the kernel has nothing to move to those that finish early. One run of 10
segments each:

| Receivers | Missed, of 10 million | 99% decoded within |
|---|---|---|
| 32 | 93,192 | 968 ms |
| 64 | 6,425 | 936 ms |
| **128** | 0 | 896 ms |

`run` now starts four for each core when the phones need over 40% of the machine. It also times such
a crowd on all cores. One idle core is now so fast that it would overstate what fits.

## Where it stands

Outcomes missed of 30 million, in alternating runs of `run --phones 1000000 --force`. The first
machine ran the code from before the right column above.

| Machine | `74aee59` | After | CPU for each outcome, after |
|---|---|---|---|
| First | 23%, 22%, 17% | 5.6%, 1.0%, 0 | 31.1, 30.7, 26.7 µs |
| Second | 12%, 14%, 16%, 11% | 0.09%, 0.04%, 0.03%, 0 | 28.9, 28.8, 29.2, 27.0 µs |

The two runs that missed nothing exported the same bytes as `simulate` of `74aee59`. In those two the
vCPUs waited under half a second for their host, and in the others 2 to 19 s.

So the gap closes only on a quiet host. Of 27 µs, the hash is 16.5 against a floor of 15. Multiply-adds
take 4.7, near what the shuffles allow. The other 6 are spread over peeling, the radio and the channel,
and none has more than 1.6.

## Measurements from before 0.6.0 was finished

### On a cluster, and on many threads: release 0.3.0

This section's figures are those of 0.3.0, with its code and its budgets. They have not been measured
with the shuffled code.

These are single runs on 32 idle vCPUs of an AMD EPYC without GFNI (Zen 3), with Kestrel Arena at 0.5%
above its smallest budget. Latencies run from the last slot that a phone needed to its verified decode.
The fault kills `host-1` at 10.5 s for 3 s (`bench/run cluster`).

| Command | Verdict | Missed | CPU for each outcome, µs | Median, ms | 99% | 99.9% |
|---|---|---|---|---|---|---|
| `run` | kept | 0 | 82.0 | 63 | 142 | 150 |
| `run`, with a host killed | kept | 0 | 75.2 | 63 | 142 | 150 |

`simulate` there, with 40,000 phones for each thread (`bench/run threads`). One thread takes 43 µs an
outcome, so `run` costs nearly twice as much for a crowd of this size.

| Threads | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Seconds | 51.9 | 52.7 | 54.0 | 72.8 |
| Share of a linear speed-up | 100% | 99% | 96% | 71% |

### A million phones

`bench/run million` needs 32 idle cores with GFNI. These are runs of `run --force` on part of the Zen 4
machine, beside a little other work. The goal of none missed at the smallest budget is **not met**.

| Phones | Cores | Slots | Verdict | Missed | CPU for each outcome, µs | Median, ms | 99% | 99.9% |
|---|---|---|---|---|---|---|---|---|
| 1,000,000 | 28 | 2,500 | kept | 0 | 14.8 | 112 | 332 | 380 |
| 875,000 | 28 | 1,029 | kept | 0.004% | 20.1 | 90 | 206 | 244 |
| 1,000,000, three runs | 30 | 1,029 | kept | 0.8 to 1.5% | 22.6 | 110 | 280 | 380 |

At the smallest budget the cores are at most three quarters busy. But a quarter of the work needs a block's
last slots, and fills most of the 250 ms that the spread leaves. So there is little slack, and other
work on the machine soon costs outcomes.
