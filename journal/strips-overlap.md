# Hashing while adding

This follows [XOR rows in strips](xor-rows.md). Times are microseconds for a phone and segment on one core
of an AMD EPYC (Zen 4, 3.65 GHz) in a busy virtual machine. AVX2 is the same core with
`LAYERCAST_KERNEL=avx2`. The load moved single runs by up to half. So rivals ran at the same time on one
core, and each batch counted with the least of three to six repeats. Equal programs then agreed within 2%.

## The problem

XOR rows [missed all six goals](speed-0.4.md), by 2 to 20%. Hashing was 28 to 39% of `simulate`, and adding
strips 24 to 37%. The rest was spread over thirty functions.

Neither loop had much slack by itself. XXH3 asks for five vector operations a line, or 2.66 cycles with its
scrambling, and bare loops took 2.95. A term is one load a line, and took 1.35 cycles. But one waits for the
vector units and the other for loads, so each leaves idle what the other needs.

## Overlapping them

A phone cannot hash a strip before it has recovered it. The next phone can recover its own meanwhile, though,
in other scratch. They share the loop and nothing else.

Bare loops on a layer of 250 packets, by the weight of its rows:

| Loop | GFNI, 14 | GFNI, 32 | AVX2, 14 | AVX2, 32 |
|---|---|---|---|---|
| Add, then hash | 6.3 | 7.9 | 6.7 | 8.5 |
| One sum after each block of the hash | 5.1 | 6.5 | 6.5 | 8.3 |
| Two terms after each strip of the hash | 4.9 | 6.3 | 6.0 | 7.6 |
| **The same, with two places in one load** | 4.8 | 6.0 | 6.1 | 7.5 |
| One sum after each half block, likewise | 5.2 | 7.1 | 6.2 | 8.0 |
| The bold row, loading each key once for two stripes | | | 6.3 | 7.8 |
| The bold row, with one AES round a line in place of XXH3 | 3.9 | 5.7 | | |

- Strips of 64 and 256 bytes were level or slower again, overlapped or not. So was prefetching in the hash.
- We had expected a cheaper hash to be the large gain. By itself the AES loop is 2.3 times as fast, but
  overlapped it saves only 6 to 19%, since loads then set the pace. It would also be a hash of our own,
  weaker and with no library to check it against. So XXH3 stays.

The checksum's layout changed to suit the loop: both lines of a strip together, and whole blocks of eight
packets. That hashes 2% more bytes in the examples, and ends the code for partial blocks. Sums now carry their
own lengths, so one call runs all of a program. Terms go in pairs, so an odd weight costs as much as the
next even one.

The phones alone, on the plans of 611951c:

| Step | GFNI: kestrel-arena, tight-cell, same-average | AVX2 |
|---|---|---|
| Before | 16.3, 18.1, 23.7 | 18.7, 20.4, 26.2 |
| Overlapped | 15.1, 16.4, 21.4 | 17.2, 18.4, 24.0 |
| **And the keys in registers again** (fcb28bd) | 14.1, 15.2, 19.8 | 17.3, 18.7, 24.0 |

The second row was half of what the bare loops promised with GFNI. A sum's store might have changed the keys,
as far as GCC knew, so it loaded them for every stripe.

## What else was tried

| Option | Result | Kept |
|---|---|---|
| Count each row's unknowns column by column, not round by round | 0.1 to 0.2 less | Yes |
| No branch on bits in setting up dense rows (6817bb3) | 0.15 less, 0.45 in long-fades | Yes |
| Prefetch 24 packets ahead while copying strips (c4c3151) | 0.35 to 1.2 less at 2,500 slots | Yes |
| Prefetch each packet's next strip instead | The same, but it points past the last packet | No |
| Full batches in `simulate`, which has no deadline, for crowds under 6,400 | Batches of 8 cost 2 to 4 more | Yes |
| [Lay out all strips once a segment](strips-kept.patch), and never copy again | 0 to 7% less with full batches, 0 to 5% in receivers; megabytes for each | No |
| [Let programs run two phones ahead](strips-three-deep.patch) | Level with AVX2, 3 to 11% more with GFNI | No |
| Batches of 40 or 128 | Within 3% | No |
| Batches of up to 256, ended by their work | 2% less at 2,500 slots, 1 to 5% more elsewhere | No |
| Prefetch the next phone's program | Within 1% | No |
| Queue peeled rows from a bit mask | 0.2 to 0.6 more | No |
| Mark the unknowns only when elimination begins | Level | No |

We expected most from running further ahead. Only half of the loop's time is overlapped in Kestrel Arena:
35% is hashing alone, behind short programs, and 14% adding alone. We did not find why the deeper queue gave
none of that back.

## A phone that decodes alone

With random rows, or with a flipped bit, a phone copied every strip only to hash it. We saw 5% of a profile
there and let it be. But with little loss that copy was 43%, and such crowds took twice 0.3.0's time. Those
phones now hash their packets where they lie. Kestrel Arena with `scheme = "systematic"`:

| Loss | GFNI, before | After | AVX2, before | After |
|---|---|---|---|---|
| None | 17.1 | 9.5 | 18.0 | 11.3 |
| 1% | 21.6 | 13.6 | 33.8 | 27.2 |

## Against 0.3.0 and ISA-L

All the CPU of `simulate --threads 1` at 85e96d4, whose planner also spreads over 950 ms and has new rules for
the code. Each version is 0.5% above its own smallest budget. Runs have 30 segments and the examples' crowds,
but 20,000 phones with 1,400-byte packets and 7,000 to 10,000 with 200-byte ones.

Without GFNI, on an idle Zen 3, in alternating runs. 0.3.0 had 20,000 phones in the tight cell.

| Work | Slots | 85e96d4 | 0.3.0 | Speed-up of the medians | Goal |
|---|---|---|---|---|---|
| kestrel-arena | 969 | 23.1, 20.4, 22.0 | 44.0, 46.5, 45.5 | 2.07 | 2 |
| tight-cell | 720 | 27.4, 27.1, 28.5 | 80.9, 82.1, 84.2 | 3.00 | 3 |
| same-average | 793 | 32.1, 29.6, 34.0 | 124.1, 130.0, 129.8 | 4.04 | 4 |
| kestrel-arena | 2,500 | 21.3, 19.3, 20.3 | 21.2, 25.4, 22.1 | 1.09 | 1 |
| measured-venue | 256 | 11.7, 11.3, 13.0 | 11.9, 13.5, 12.5 | 1.07 | |
| tight-cell, 200 bytes | 3,548 | 52.8, 49.9, 53.8 | 208.4, 210.6, 217.2 | 3.99 | |
| tight-cell, 1,400 bytes | 522 | 25.2, 23.8, 25.8 | 64.1, 67.0, 69.3 | 2.66 | |

The medians meet the goals, but each goal lies within the range of the runs. An earlier round, of 733f4a1 at
750 ms, gave 2.04, 3.15 and 3.48.

With GFNI, on the busy Zen 4. The two versions shared one core, and ISA-L 2.32 ran after them.

| Work | 85e96d4 | 0.3.0 | ISA-L | Speed-up | Goal |
|---|---|---|---|---|---|
| kestrel-arena | 14.5, 15.3, 14.2 | 17.7, 18.9, 17.7 | 89.6, 85.7, 84.2 | 5.9 | 6: **missed** |
| tight-cell | 18.2, 18.9, 19.1 | 25.1, 25.5, 27.0 | 62.0, 62.3, 90.0 | 3.3 | 4: **missed** |
| same-average | 24.2, 24.3, 24.1 | 44.8, 43.2, 42.9 | 161.3, 150.2, 148.6 | 6.2 | 5 |
| kestrel-arena, 2,500 slots | 15.6, 16.5, 16.8 | 13.8, 14.7, 15.0 | | 0.89 of 0.3.0 | 1: **missed** |
| measured-venue | 14.4, 13.6, 8.6 | 16.3, 14.7, 9.7 | | | |
| tight-cell, 200 bytes | 41.7, 44.2, 46.5 | 62.0, 67.7, 67.2 | | | |
| tight-cell, 1,400 bytes | 18.5, 20.3, 18.1 | 26.0, 28.3, 24.8 | | | |

Single runs on that machine a few commits earlier, ours and then 0.3.0's:

| Work | GFNI | AVX2 |
|---|---|---|
| Football, 300 segments | 20.1, 49.0 | |
| Five times the bitrate | 92.7, 124.7 | |
| long-fades | 16.5, 18.8 | |
| measured-venue, 100,000 phones | 4.1, 3.7 | |
| Untuned crowd 11, 1,346 bytes | 54.5, 50.1 | 64.2, 86.3 |
| 12, 750 bytes | 45.3, 61.2 | 60.0, 147.2 |
| 13, 795 bytes | 22.3, 25.8 | 24.5, 43.4 |
| 14, 1,279 bytes | 11.3, 11.1 | 12.4, 16.6 |
| 15, 223 bytes | 41.2, 49.0 | 45.0, 103.3 |
| 16, 1,160 bytes | 29.5, 37.8 | 37.0, 78.5 |

The crowds are those of `bench/scenarios.py`, with 12,000 phones, in 4 to 17% fewer slots than 0.3.0's.
Planning is a fifth of crowd 11. The measured venue's old gap was planning too: its phones took 3.3 of 11.9 µs.

A receiver of one phone peaked at 384 to 768 kB of its own memory with the planner's codes, and at 920 kB with a
plain code of density 0.2.

## The limits

Percent of `simulate` at 85e96d4:

| Work | Hashing and adding | Copying strips | Dense rows | Solving | Writing programs | Finding packets | Channel | Planning |
|---|---|---|---|---|---|---|---|---|
| kestrel-arena, GFNI | 59 | 3 | 3 | 12 | 5 | 8 | 3 | 4 |
| tight-cell, GFNI | 59 | 2 | 5 | 11 | 7 | 6 | 5 | 3 |
| tight-cell, AVX2 | 60 | 1 | 10 | 10 | 6 | 5 | 5 | 3 |
| 2,500 slots, GFNI | 54 | 6 | 1 | 9 | 3 | 11 | 2 | 9 |

- **The tight cell is bound by loads.** A phone adds 1,340 packets and hashes 390, which is 28,000 lines. At one
  a cycle, with their places, that is 8.6 µs of the 15.5 that the goal allows, and the loop takes about 11. Its rows
  weigh 13 to 33, because it has so few slots to spare. Only lighter rows would close the gap.
- **Kestrel Arena** is 2% short, which is less than its planning.
- **At 2,500 slots** the hash alone takes 6.6 µs in either version. Ours also copies 2,500 packets for each
  batch and plans for longer, and with GFNI there is little arithmetic to save in return.
