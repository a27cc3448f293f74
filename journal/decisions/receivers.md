# The ring and the receivers

All figures are from Kestrel Arena on a 32-core virtual machine that other builds and tests kept at a
load of 60 to 140. Compare them only within a table.

## Sharing memory

The ring is a `memfd`, so nothing is left behind however the host ends, and a seal lets the kernel
refuse every writable mapping but the host's. It is a few whole segments rather than a stream of
packets, because slots come out of order after a failover and the decoder wants them by slot.

Results go back the same way. A pipe for each receiver would need 200 descriptors under
`ulimit -n 64`, and one shared pipe would let a receiver speak for another. Each receiver maps only its
own slate and closes the descriptor. Every entry is one word that names its segment, so nothing is
ever cleared, and a restarted receiver goes on where the last one stopped.

Receivers sleep on one futex in the ring, which works through a read-only mapping. `strace` shows two
calls a segment: the `futex`, and a `pread64` of `schedstat`. The kernel counts 1.00 sleeps a segment.

## Priority under overload

200,000 phones on two cores for 12 segments, about twice what they carry. Two runs of each.

| Receivers | Priority | Decoded in time | Feed delay, 99% | Acknowledgement, median | `feed` or `off_air` |
|---|---|---|---|---|---|
| 160 | Normal | 51, 52% | 568, 472 ms | 344, 288 ms | 1,289, 174 |
| 160 | **Nice 19** | 54, 53% | 45, 33 ms | 19, 20 ms | 0, 0 |
| 160 | `SCHED_IDLE` | 47, 47% | 37, 28 ms | 5, 5 ms | 0, 0 |
| 2,000 | **Nice 19** | 29, 39% | 500, 600 ms | 50, 63 ms | 222, 8 |
| 2,000 | `SCHED_IDLE` | 37, 36% | 864, 888 ms | 14, 13 ms | 8,000, 502 |

At normal priority the towers starve, as expected. We had guessed that `SCHED_IDLE`, with a fifth of
nice 19's weight, would protect them where nice 19 no longer does. It did not: with 1,000 receivers to
a core both fail, and with 80 it sped up acknowledgements but decoded fewer phones. It is kept as
`receivers-idle.patch`, on ff6a400.

A receiver lowers its priority only once it is ready, so that overload cannot delay a restart.

## Own memory

The goal is 1 MB for a receiver of one phone. The first 7 segments showed 952 kB at most, but it
kept growing, because the decoder's buffers grow to fit the worst segment so far. Largest `RssAnon` among 80 to 160 receivers, in kB:

| | Planner's code, 32 segments | Dense, 32 | Planner's code, 425 | Dense, 425 |
|---|---|---|---|---|
| Plain `malloc` | 1,060 | 1,432 | | |
| Own pages for blocks from 32 kB | 924 | 892 | 1,084 | 1,136 |
| **And scratch freed when past 700 kB** | 916 | 820 | 860 | 940 |

The 425-segment runs had the same layers in segments of 100 ms. Freeing cost the dense code 19 page
faults a segment where it had had 0.6, and about a sixth more CPU; the planner's code, 3 faults.
Receivers of many phones never free. The bound holds between segments: one bad segment can take more
while it is decoded, and the worst peak that we saw was about 1.5 MB, with the dense code.

These runs had 160 phones or fewer, for which the planner sends a denser code. With 4,000 phones the
mean was 334 kB and the largest 704 kB. Page tables add 54 kB.

Over 5,400 small segments of 25 ms, a receiver stayed at 120 kB. Its host grew by 0.6 MB, and a
collector of two hosts by 1.2 MB, both at 135 bytes a batch. We take that for SQLite's page cache,
which ends at 2 MB, but the run was too short to show it level off.

## The peak

Sampling `RssAnon` between segments had hidden the peak. The kernel records one exactly only for the
address space, so we took `VmPeak`, less what is not the process's data, plus its resident stack. That
errs upwards by about 50 kB, and for the old build by up to 128 kB more of untouched heap. The largest
of 40 receivers of one phone over each example's segments, in kB, on the `gfni` or `avx2` kernel,
whichever was larger:

| Before, after | Planner's code | Systematic, dense | Plain, dense | Plain, GF(2) | Plain, density 0.2 |
|---|---|---|---|---|---|
| kestrel-arena | 1,089, **618** | 1,593, **933** | 1,318, **892** | 1,306, **905** | 2,166, **909** |
| long-fades | 1,425, **798** | 1,437, **888** | 1,282, **827** | 1,228, **843** | 1,986, **831** |
| measured-venue | 745, **479** | 1,228, **839** | 1,286, **843** | 1,269, **860** | 1,921, **913** |
| real-video | 937, **540** | 1,056, **618** | 1,110, **778** | 1,277, **778** | 1,601, **819** |
| same-average | 925, **557** | 987, **626** | 1,110, **749** | 1,138, **757** | 1,658, **835** |
| tight-cell | 749, **475** | 823, **475** | 1,171, **737** | 1,126, **745** | 1,650, **823** |
| bad-day | 557, **352** | 929, **573** | 942, **516** | 778, **512** | 1,196, **638** |

We had blamed the dense code, but a sparse plain one was far worse, and the planner's own passed 1 MB
on `avx2`. Over 400 segments Kestrel Arena's first three columns were 679, 933 and 901 kB. In 108
more runs of it, with each scheme, field and kernel and densities from 0.02 to 0.9, the most was 917.

Only the recovered packets, 272 kB for Kestrel Arena's top layer, have to be whole. The rest:

| Held | Size | With `Scratch::kLean` |
|---|---|---|
| A second set of packets, for remainders or shares | 272 kB | Packets are recovered in strips of 48 kB in all |
| A kernel's tables or matrices | 110 to 215 kB | Products go in parts of 16 by 64, too small for those |
| Every layer's coefficients, kept for the next phone | | There is no next phone, so the layers share one place |
| Lists of sparse coefficients | 470 kB at density 0.2 | From 8,000 on, one bit each, and rows are drawn again |

Without the last, density 0.2 still took 1,437 kB. Handing such layers to the dense decoder would have
been simpler, but it picks other repair packets, so with `corrupt` a phone would no longer equal its
simulation.

A receiver's CPU time for a segment of Kestrel Arena, in µs, one run each on a busy machine:

| Before, after | Planner's code | Plain, dense | Plain, GF(2) | Plain, density 0.2 |
|---|---|---|---|---|
| `gfni` | 333, 312 | 1,452, 1,400 | 1,223, 1,450 | 3,402, 3,703 |
| `avx2` | 352, 308 | 3,180, 3,965 | 1,899, 2,466 | 4,821, 5,138 |

That is cheap for 40 phones on a core and dear for 40,000, so only receivers of one phone are lean.
`simulate` took 3.31 to 3.44 s of CPU before and 3.33 to 3.43 s after, in four alternating runs.

## Starting

| | Own memory at the start | CPU to start |
|---|---|---|
| Shared libstdc++ and libc | 344 kB | 2.7 ms |
| **Static** | 232 kB | 1.6 ms |

Mappings are populated when they are made, and the part of the heap that every segment needs is
touched. That took the first segment from 86 page faults to 57. It costs 1.2 times a later one with the
denser code, and 1.07 times with that for 4,000 phones.

## 100 hosts of 40 one-phone receivers

On 27 cores, for 20 segments, the verdict was `kept` with nothing missed. A receiver took 245 µs a
segment, a host 18 ms with its relaying, and a collector 17 ms. Decodes ended 59 ms after the air
time at the median, 312 ms at 99% and 392 ms at 99.9%, on a machine that was already full.

We had expected about 50 µs for a receiver: a wake and one phone. A profile with the dense code put
about 190 µs in checking and indexing the 2,500 headers, which a receiver of many phones does once for
all. An index made once by the host would save it, but 40 receivers cost only 1% of a core as
they are.

## The tail of decode times

40,000 phones on 10 hosts of 4 receivers, for 30 segments. From the end of air time to the verified
decode, in ms:

| | Median | 99% | 99.9% | Missed |
|---|---|---|---|---|
| No fault, two runs | 126, 162 | 528, 696 | 624, 832 | 0, 0 |
| A first-tier host restarted | 115 | 704 | 840 | 62 |
| That, and another paused for 5 s | 104 | 356 | 520 | 0 |

The feed's share was 14 ms at the median and 26 ms at 99% in all four, and a receiver's 1,000 phones
need about 25 ms of CPU. The rest is waiting for a core behind the machine's other work, and it hides
any effect of the faults.

## Starting many at once

Receivers must resume within two segments, also when a host's 400 die together and a segment lasts 100 ms. They took 1.3 to 1.6 s. We timed 400 starts on five shared cores.

| Option | One after another | CPU of each, with its exit | |
|---|---|---|---|
| Fork the host and load the program, as before | 3.3 ms | 2.7 ms without the exit | |
| `posix_spawn` of the program, which ends at once | 0.31 to 0.40 ms | 1.1 ms | The least that loading could cost. It would need threads, and still fill three cores. |
| `fork` of a small program, which ends at once | 0.10 to 0.15 ms | 0.25 to 0.33 ms | |
| **A starter that forks real receivers** | 0.09 ms, after 2 to 5 ms | 0.5 to 0.9 ms without the exit | Chosen |

A host's evidence of absence is what the kernel tells a parent, so the starter forks with `CLONE_PARENT`. The kernel writes each new id into a roster that the
host shares with the starter alone. So a starter that is killed between a fork and its next instruction loses no process.

We did not build two others. A starter that stays would be one more process for each host to watch, and it would die whenever all of a host's children are killed.
A first receiver that forks its siblings needs no extra process, but a pause of that one would hold up the rest. A starter that is stopped is killed, and
the receivers that it had not reached count as killed with it.

The limit rests on CPU time. By the clock, a start before air time is slow whenever a machine's hosts all start together, and a passing load would refuse a good run.

## The rules in detail, as of 0.6.0

### Receivers

A receiver is a `layercast-receiver` process. It is a child of its host and dies with it. A host's phones are
dealt evenly over its receivers, and a receiver's crash or stray write reaches only its own.

| When | A receiver |
|---|---|
| A block is published | Plays each of its phones once, in [cohorts](cohorts.md#cohorts). The earliest deadline comes first. |
| The deadline passes | Abandons the segment. No layer counts from 5 ms before, or a twentieth of what the spread leaves if that is less, so that each decode can be [confirmed](confirmed-deadlines.md#confirmed-deadlines). Unfinished phones keep the layers that they have, with the cause `missed`. They are other ones each time. |
| It dies | Is started again at once. The ring still holds every block before its deadline, with [its clock](run-time.md#time), and the result table the phones that were played, so it goes on with the others. |
| It is slow or stopped | Is left alone. A host never kills a receiver before the run is over. |

Hosts run at nice 5. A host's receivers run so much lower that those on one core together weigh less than it
does, from nice 6 down to nice 19. Only one wave of them counts, until a receiver [runs out of time](late-waves.md). So overload costs outcomes before it costs air time.
With hundreds of overloaded receivers to a core, the towers and relays fall behind as well.

### Starting

A host starts one `layercast-receiver` as a starter. It reads the settings, forks every receiver that is wanted as a
child of the host, and ends. So 400 receivers that die together are back in about 0.1 s on five cores. `ps` shows each
one's host and number, from 0.

Before air time a receiver touches the memory that its first segment needs, and moves once to a CPU that its number picks. Its host measures the CPU time of the
start. `run` refuses more receivers than a host could start in an eighth of two segments, since a restart on air takes
three to five times as long. On one core it is a quarter. It names a number that would do. After its last batch a host keeps its receivers until the last deadline, or for
one segment if that is sooner, since other hosts on its machine may still be decoding.

### What a host needs

| Resource | Amount |
|---|---|
| Shared memory | 2 + `deadline_ms` / `segment_ms` segments, rounded up: 8 MB for Kestrel Arena. It is not in `/dev/shm`, and goes when the host does. |
| Own memory | About 7 s of the stream with segments of 1 s, and up to four long segments: it holds each slot once to relay it, and once to publish it |
| Processes | One for each receiver, and one more while they start |
| Memory | For a receiver of one phone, at its peak: 0.7 MB for Kestrel Arena, and under 1 MB with any `[coding]` scheme, field or density. Larger layers and traces add to it. |
| Open files | None for each receiver |

A host that meets a limit of the machine names it, and `run` exits with status 4 before air time.
