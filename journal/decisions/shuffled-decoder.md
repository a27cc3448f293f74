# Decoding the shuffled code

[The code](shuffled-code.md) has a page of its own. Times are microseconds for a phone and segment. *Zen 3* is an AMD EPYC without GFNI, in a virtual machine with nothing else on it. *Zen 5* has GFNI, and was busy with other work.

## The problem

The prototype's solver stopped at 112 inactive unknowns and 1,500 columns, and the law holds only for one that succeeds whenever the rank is full. The solver of [rounds](xor-rows.md) was complete, but
needed each source to be in one row of each round. A shuffled row is also heavier than those were: a phone of the tight cell does 1,440 multiply-adds where it did 850.

## The decoder

1. **Bands.** A column is one word for each 64 rows. Two more words tell which rows have exactly one unknown. Most phones that have rows to spare need no more.
2. **Counts.** For what is left, each row sums its unknowns' entries, so that a sum of one names its column. Columns are copied into one flat list, 12 entries at a time, and the loops run over that. Its time is linear in the layer.
3. **Shares.** Going down that list again finds the inactive unknowns in each packet. Elimination works on those bits in place, so a pivot's remainder takes over its unknown's bit.
4. **Dense rows** find the unknowns that stay free. The shares are then added once, where the earlier decoder went over the packets twice.

The program of sums, the strips and the hash are as before. Source packets now lie in order, and a repair packet is copied only if a phone of the batch uses it.

Which K packets a phone uses shows in its outcome under `corrupt`. So the choice may depend on nothing but the packets that it heard: bands go by the rows' numbers, and no rule looks at a row that was lost. A test pins the
choice, and another solver needs another coding version. For the same reason stored rounds could not simply go to the general decoder. `round_choice` names the rows that 0.5.0 took, and 3,000 outcomes with flipped bits agree with that release.

## Timing

Plain runs on Zen 3 differed by up to 70%. So rivals ran at the same time on one core, and each batch counted with the least CPU time of 12 passes. Equal programs then agreed within 2%. A first try at that used the wall clock, and
timed the rivals' turns too. The works are `phone_bench --shuffled` with these packets:

| Work | Packets | Multiply-adds | By the cost model |
|---|---|---|---|
| Kestrel Arena | 187, 257, 242, 342 | 1,086 | 1,042 |
| Tight cell | 88, 155, 187, 300 | 1,380 | 1,339 |
| Measured venue | 110, 188, 0 | 131 | 128 |
| Football | 375, 515, 485, 680 | 583 | 567 |
| Roomy: Kestrel Arena in 2,500 slots | 455, 625, 590, 830 | 531 | 515 |
| Large: the same at four times the bitrate | 748, 1,028, 968, 1,368 | 4,830 | 4,613 |
| Tight cell, 200 bytes | 435, 765, 920, 1,476 | 8,315 | 7,953 |
| Tight cell, 1,400 bytes | 64, 112, 135, 215 | 1,027 | 987 |

## Options

Zen 3, as medians of three. Compare a row with the first of its block. Bold ones were kept.

| Option | Kestrel | Tight | Venue | Football | Roomy | Large | 200 | 1,400 |
|---|---|---|---|---|---|---|---|---|
| The next phone adds while one hashes ([patch](../patches/shuffled-decoder-overlap.patch)) | 26.6 | 28.2 | 5.0 | 22.6 | 24.8 | 128 | 59.6 | 28.9 |
| **One after the other** | 26.5 | 28.2 | 5.1 | 22.8 | 25.2 | 127 | 59.2 | 29.3 |
| Strips of 256 bytes in all layers | 27.5 | 29.2 | 5.0 | 23.4 | 26.2 | 142 | 66.5 | 29.6 |
| Strips of 64 bytes above 180 packets, and 128 below | 27.2 | 28.5 | 5.1 | 22.7 | 24.9 | 123 | 58.7 | 29.6 |
| **Fetching 16 packets ahead while copying** | 26.5 | 28.2 | 5.0 | 22.4 | 24.3 | 127 | 59.9 | 29.1 |
| A fifth less weight, and P to match | 25.5 | 28.1 | 4.8 | 22.4 | 24.0 | 134 | 57.2 | 29.2 |
| | | | | | | | | |
| Counts alone, on the first rows if those are enough | 26.5 | 28.1 | 5.0 | 22.7 | 24.8 | 127 | 60.9 | 28.9 |
| Inactivate the unknown that frees most rows ([patch](../patches/shuffled-decoder-trials.patch), as for the next four) | 26.6 | 28.5 | 5.0 | 22.7 | 25.2 | 127 | 61.3 | 29.0 |
| A row's terms in the order of their places | 26.6 | 28.2 | 5.0 | 22.8 | 25.3 | 126 | 60.5 | 28.9 |
| A shift for the hash's shuffle | 26.5 | 28.0 | 5.0 | 22.7 | 24.8 | 127 | 60.4 | 28.6 |
| Two sums in each block of the hash | 26.6 | 28.1 | 5.0 | 22.7 | 25.1 | 128 | 60.7 | 28.7 |
| One list for all the lines of a strip | 26.9 | 28.9 | 5.1 | 23.0 | 25.7 | 128 | 61.9 | 29.4 |
| | | | | | | | | |
| Counts alone, with 512 bytes up to 60 packets | 26.5 | 28.1 | 5.0 | 22.4 | 24.7 | 125 | 59.3 | 28.4 |
| **Bands first** | 25.4 | 27.8 | 4.6 | 19.6 | 21.5 | 119 | 57.7 | 28.2 |

- **The checksum stays that of version 3.** a9fce7b hashes 128 bytes of a packet together, to overlap hashing with adding. But that fixes the strips' width, and the overlap can be had without it. We expected 8% from the overlap, and got nothing on Zen 3.
- We expected most from lighter rows, before asking whether the bound allows them. They leave more sources in no row, and each of those costs a dense row. So the rule stays.
- A block of the hash now starts from zero, and need not wait for the last one's scrambling (d2e9067). On Zen 3 that was level: 26.3 for 26.2.
- It does not matter when bands give up: at one gain for 4, 12 or 40 unknowns left they were within 1%.
- A batch of 16 phones costs 1 to 3% more than one of 64, and one of 4 costs 11 to 23% more. A phone alone costs 37 to 57% more.

## Against 0.5.0

The slope of `simulate --threads 1` between two crowds, at 0.5% above the smallest budget, on Zen 3. Versions alternate, and works run side by side. Ours has 200,000 and 1,000,000 outcomes. To save time, 5ec6ec6 has 20,000
and 220,000 in the first round, and 20,000 and 160,000 in the second. Every verdict was `kept`, and bitrates were within 0.1%.

| Work | 5ec6ec6 | b8be1c1, before bands | 5ec6ec6 again | 7389a55 |
|---|---|---|---|---|
| Kestrel Arena | 83.5, 79.2, 83.0 | 27.2, 28.6, 28.7 | 96.4, 103.9, 112.5 | 26.9, 27.5, 26.6 |
| Tight cell | 34.0, 39.7, 43.0 | 30.5, 32.4, 30.7 | 33.3, 40.0, 37.2 | 33.4, 33.7, 32.9 |
| Measured venue | 28.9, 31.2, 31.2 | 7.0, 6.9, 6.7 | 28.7, 31.2, 27.5 | 6.4, 5.9, 5.9 |
| Capped ladder | 272, 272, 288 | 27.4, 29.2, 32.0 | 278, 279, 277 | 26.8, 27.1, 26.7 |
| Football | 349, 368, 342 | 27.7, 28.0, 25.5 | 341, 360, 361 | 24.1, 27.2, 24.5 |
| Geometric mean | 95.1, 99.6, 101.8 | 21.3, 22.1, 21.7 | 97.4, 105.4, 102.8 | 20.6, 20.9, 20.2 |

- **The mean is 4.8 to 5.0 times as fast, just short of the goal of 5.** Trust the lower figure: 5ec6ec6's Kestrel rose by a quarter between the rounds, perhaps since another crowd gets another plan.
- Football is 14.3 to 14.7 times as fast, for a goal of 14. Its worst pair is 13.2.
- The tight cell gains next to nothing, since 0.5.0 already sent lighter XOR rows there. It is also 9% dearer in the second round than in the first, which its dictated packets do not show. We did not find why.
- The venue has 316 or 317 slots for 5ec6ec6's 298. That comes from the fix of L75, and not from the code: `fit` raised the example's own `loss` from 0.0856 to 0.0991.
  At a spread of 750 ms, 5ec6ec6 and d69b66c both need 296 slots for the old file and 315 for the new.
- Four times the bitrate took 131, 140 and 122, which is 4.9 times as much, for a goal of 5.6. That slope is between 60,000 and 260,000 outcomes.
- The tight cell took 31.9, 33.4 and 31.7 with 1,400 bytes a packet. With 200 bytes it took 92, 92 and 87, where dictated packets take 58. Such plans had the [sturdy grade in every layer](planning-by-the-law.md#a-grade-for-each-layer).

There is no cliff. Microseconds for each Mbit decoded, as medians of three, with 30 of the 32 vCPUs busy. Neighbours differ by at most 1.25 times, for a goal of 1.3. In single runs they differed by up to 1.48.

| Budget over the smallest | 1 | 1.005 | 1.03 | 1.12 | 1.4 | 2 |
|---|---|---|---|---|---|---|
| Kestrel Arena | 11.7 | 9.8 | 11.7 | 9.4 | 9.1 | 8.2 |
| Tight cell | 13.7 | 13.5 | 13.9 | 12.1 | 10.0 | 8.2 |
| Measured venue | 7.7 | 8.0 | 7.8 | 7.8 | 8.2 | 6.9 |
| Capped ladder | 9.7 | 9.8 | 8.7 | 8.5 | 9.2 | 8.6 |
| Football | 8.3 | 7.9 | 8.2 | 7.7 | 8.5 | 7.5 |

### At the new default spread

Each version now runs at 0.5% above its own smallest budget, so ours has up to 5.6% fewer slots, and its phones have fewer rows to spare. These are three alternating runs on Zen 3.
The first pair has 60,000 and 400,000 outcomes, and the second 200,000 and 1,000,000.

| Work | Slots | 5ec6ec6 | 5840de1 | d69b66c, one grade for all layers | 5840de1 again |
|---|---|---|---|---|---|
| Kestrel Arena | 1,028 to 970 | 60.1, 69.3, 63.7 | 34.9, 32.1, 31.9 | 32.4, 31.2, 29.8 | 36.4, 38.2, 32.8 |
| Tight cell | 729 to 720 | 32.7, 40.3, 34.0 | 36.1, 33.4, 38.3 | 48.9, 50.2, 46.6 | 37.8, 34.8, 34.1 |
| Measured venue | 298 to 301 | 27.9, 35.3, 29.2 | 5.5, 5.1, 6.1 | 6.6, 5.5, 5.5 | 8.9, 5.9, 5.9 |
| Capped ladder | 1,192 to 1,125 | 277, 274, 288 | 28.5, 25.7, 30.3 | 27.3, 33.2, 27.9 | 27.1, 30.8, 27.7 |
| Football | 2,058 to 1,946 | 366, 357, 381 | 28.5, 23.6, 27.5 | 27.2, 27.0, 26.4 | 25.7, 27.2, 24.6 |
| Geometric mean | | 88.8, 99.3, 93.0 | 22.4, 20.1, 22.8 | 23.9, 23.9, 22.4 | 24.3, 23.1, 21.4 |

- **The mean is now 4.2 times as fast, and football 13.3 times. Both miss their goals.** The worst pairs are 4.0 and 12.8. We keep the spread, since air time comes first.
- The tight cell is no faster than in 0.5.0.
- A grade for each layer saves the tight cell 29%. We expected as much in Kestrel Arena from its multiply-adds near the smallest budget. At 970 slots it is 10 to 22% dearer instead,
  since its base layer now has 169 dense packets for 170 shuffled ones. That packet is worth 0.3% of the bitrate, which is more than the code may cost ([S251](../bugs/S251-a-packet-for-an-unused-margin.md)).
  At 965, 967, 975, 985 and 1,000 slots all layers are shuffled. At 967 that leaves it 0.32% poorer than 5ec6ec6, for a goal of 0.25%.

### With GFNI

[Three alternating runs of 07355810](../measurements/speed-0.6.md#phones-with-gfni) on a busy Zen 5 make the mean 2.4 times as fast as 5ec6ec6, for a goal of 3, and football 6.6 times, for a goal of 6.
Kestrel Arena is 4.2 times as fast as ISA-L 2.32, and the tight cell 2.2 times, for goals of 6 and 4. So only football meets its goal there.
**[On a quiet machine](../measurements/speed-0.6.md#on-a-quiet-machine) none does.** That page has the profiles.

An earlier try looked better. It was one run of each at 0f2c5f4 on Zen 5, side by side. That machine was not steady: within a minute, one program took both 17.6 and 27.9. So these neither prove nor refute a goal.

| Work | 5ec6ec6 | Ours | Speed-up | ISA-L 2.32 | Speed-up |
|---|---|---|---|---|---|
| Kestrel Arena | 32.2 | 21.6 | 1.5 | 127 | 5.9, for a goal of 6 |
| Tight cell | 21.8 | 19.9 | 1.1 | 99.5 | 5.0, for a goal of 4 |
| Measured venue | No verdict, [probably a refused budget](../measurements/speed-0.6.md#phones-with-gfni) | 4.4 | | | |
| Capped ladder | 126 | 24.1 | 5.2 | | |
| Football | 135 | 20.8 | 6.5, for a goal of 6 | | |

The mean of the four is 2.7, for a goal of 3 over all five. The rivals below shared one core, so they do compare:

| Option | Kestrel | Tight | Venue | Football |
|---|---|---|---|---|
| **As it is** | 17.6 | 19.8 | 4.0 | 17.0 |
| The next phone adds while one hashes | 17.2 | 19.8 | 3.8 | 17.2 |
| The hash as it was before d2e9067 | 19.8 | 22.6 | 4.2 | 18.8 |

In Kestrel Arena's profile, hashing is 28%, XOR rows 27%, solving and writing programs 17%, copying 5% and finding packets 5%.

## The roofline

A Kestrel phone hashes 7,100 lines, and its 1,086 multiply-adds are 17,400 lines. With AVX2, four vector units need 2.7 cycles for a line of XXH3, and two loads a cycle need 1 for a term. That is 37,000 cycles, or 15 µs at
2.45 GHz, with nothing for solving or for dense rows' extra cost. Zen 3 takes 25.4. In a profile with AVX2 on Zen 5, before bands, hashing and XOR rows were 58% of the time, which is about that share. Dense rows were 10%,
solving and writing programs 16%, copying 4% and finding packets 3%. So the two loops are near their limits, and what is left to gain is spread thin.

## Measurements from before 0.6.0 was finished

### Phones per core

A figure is the CPU time that one more phone adds to a segment of `simulate --threads 1`: its channel, decoding, hashing and storing its outcome. It is the slope
between two crowds, in microseconds. `bench/run` times the whole command, so its figures include planning. Each version runs at 0.5% above its own smallest budget.
[The journal](shuffled-decoder.md) has every run.

### Without GFNI

Commit 7389a55 and release 0.5.0 (5ec6ec6) on an AMD EPYC (Zen 3, AVX2), in a virtual machine that ran nothing else. These are the medians of three alternating runs, and their ranges.

| Work | Slots | Layercast | 0.5.0 | Speed-up |
|---|---|---|---|---|
| kestrel-arena | 1,028 | 26.9 (26.6 to 27.5) | 104 (96 to 113) | 3.9 |
| tight-cell | 729 | 33.4 (32.9 to 33.7) | 37.2 (33.3 to 40.0) | 1.1, within the ranges |
| measured-venue, a trace | 317 | 5.9 (5.9 to 6.4) | 28.7 (27.5 to 31.2), in 298 slots | 4.9 |
| A capped ladder of real video | 1,192 | 26.8 (26.7 to 27.1) | 278 (277 to 279) | 10.4 |
| Football, the first 100 segments | 2,057 | 24.5 (24.1 to 27.2) | 360 (341 to 361) | 14.7 |
| kestrel-arena, four times the bitrate | 4,103 | 131 (122 to 140) | | |
| tight-cell, 200-byte packets | 3,594 | 92 (87 to 92) | | |
| tight-cell, 1,400-byte packets | 526 | 31.9 (31.7 to 33.4) | | |

At 27 µs a core does the work of about 37,000 phones each second. Each costs more when all cores are busy. From the smallest budget to twice that, the cost of a byte falls by 9 to 40%.

### Where the time goes

Shares of the phones' time in kestrel-arena, from one `perf record` each, on a busy AMD EPYC (Zen 5) at 38693ca:

| Kernel | Hashing | XOR rows | Dense rows | Copying strips | Solving, the channel and the rest |
|---|---|---|---|---|---|
| `gfni` | 27% | 25% | 4% | 6% | 38% |
| `avx2` | 31% | 27% | 10% | 4% | 28% |

Every phone hashes all that it decodes, so no code can save that share.
