# Cheap rows at the smallest budget

This follows [codes](codes.md), whose copies and sparse rows it replaces in the planner's search.
Unless said otherwise, times are from one core of an AMD EPYC (Zen 4, 3.7 GHz, 1 MB of L2, GFNI) in a
virtual machine that was busy with other work. Each is the sum, over batches of phones, of the least
of seven plays, which repeated within 2%. AVX2 is the same core with `LAYERCAST_KERNEL=avx2`.

## The problem

Copies and sparse rows are cheap only where there are slots to spare. Users size a cell first, and at
that size `0131134` fell back on dense rows. Microseconds of `simulate` for a phone and segment of
Kestrel Arena, one run each with 8,000 phones:

| Slots | 2,500 | 1,417 | 1,410, the smallest |
|---|---|---|---|
| GFNI | 13.2 | 44.8 | 51.6 |
| AVX2 | 16.9 | 109 | 161 |

## Two codes

Both were built with real bytes, the real channel and the same hash, and ran on the same even
schedule, spread over 750 ms. Kestrel Arena had 191, 264, 248 and 347 packets, and the tight cell 88,
155, 187 and 300.

- **Groups and global rows** ([coding version 2](stored-runs.md#earlier-versions)). g:G by layer was 6:70, 10:72,
  9:35 and 9:17 for Kestrel, and 3:27, 5:32, 5:21 and 5:16 for the tight cell.
- **Graded XOR** (`code-groups-graded-xor.patch`). With q the share of repair packets, row weights
  rise geometrically from 2.5/q to 8/q, and 8N/K rows are dense. The decoder peels the lightest row
  first, inactivates when stuck, and takes dense rows last.

| Crowd | Code | GFNI, µs | AVX2, µs | Packet terms | Bitrate against dense |
|---|---|---|---|---|---|
| Kestrel Arena | Dense | 53.3 | | 9,846 | |
| | **Groups** | 16.4 | 32.0 | 1,265 | -0.05% |
| | Graded XOR | 19.4 | 22.3 | 604 XOR, 112 multiplied | -0.17% |
| Tight cell | Dense | 42.9 | | 6,986 | |
| | **Groups** | 19.2 | 46.5 | 2,057 | -0.44% |
| | Graded XOR | 18.9 | 23.4 | 737 XOR, 237 multiplied | -0.43% |
| Kestrel, four times the bitrate | **Groups** | 79.5 | 182 | 7,020 | |
| | Graded XOR | 94.7 | 115 | 2,334 XOR, 636 multiplied | |
| Kestrel, 2,500 slots | **Groups** of one | 9.5 | 13.3 | 162 | |
| | Graded XOR | 22.4 | 25.2 | | |

The dense times and both counts of terms are from single plays. Lighter XOR rows (2/q to 6/q) took
17.7 and 17.1 µs, but lost a further 0.25% and 0.74% of the bitrate. Heavier ones (3/q to 10/q) took
21.5 and 21.2. With half as many dense rows the tight cell gained 1 µs and lost 0.3%.

Two crowds that neither decoder was tuned to followed later, with the packets and the g:G that the
planner chose at 0.5% above the smallest budget, on an even schedule:

| Crowd | Code | GFNI, µs | AVX2, µs | kbit/s |
|---|---|---|---|---|
| long-fades | Groups | 17.7 | 29.5 | 3,977.5 |
| | Graded XOR | 23.1 | 25.7 | 3,976.5 |
| same-average | Groups | 34.8 | 98.5 | 3,804.2 |
| | Graded XOR | 28.9 | 33.0 | 3,800.7 |

In same-average the mean phone is also the worst, under independent loss, so groups must be large. The
rival wins there even with GFNI. We did not check that it keeps the promise with those packets.

On the first two crowds XOR does half the terms and is no faster with GFNI. Each of its terms reads a packet from L2, at
9.7 ns, where a group's rows share their reads and a term costs 4.3 ns. Peeling is serial work besides.

We ship the groups. With GFNI they are as fast or faster on all crowds but one, they become plain copies where slots abound,
and the planner can certify them from counts under any channel. Graded XOR has no such rule, so each
of the planner's paths would need a decode. The price is paid without GFNI, where the rival is 1.1 to
3 times as fast at the smallest budget. Its decoder also had far less tuning than the winner's.

## Cauchy rows within a group

Random local rows would be singular for one group in 255 that has no row to spare, and a phone has 30
groups. Cauchy rows never are, so the counting rule has no error term for them. They also invert in
closed form, with no elimination, and scaling makes the first row a plain XOR. The price is a limit
of 256 packets to a group.

## The order of dealing

Dealing in strict turn can fall in step with periodic loss. Starting each pass at a random group
(`code-groups-rotated-dealing.patch`) cannot, but a fade then takes less evenly from the groups. Over
120,000 outcomes that cost 0.11% of Kestrel's bitrate and 0.14% of the tight cell's, about half of all
that cheap decoding may cost. So the turn is strict, and the planner judges a periodic trace on the
slots that are really sent. A periodic loss that the planner was not told of can still meet the period.

## Making it fast

| Step | Kestrel | Tight cell | Four times | 2,500 slots |
|---|---|---|---|---|
| First correct version | 20.1 | 22.7 | 97.7 | 12.3 |
| The last lost packet by XOR, tiles of up to 8 rows, factors in vectors of logarithms | 18.6 | 21.0 | 89.0 | 12.7 |
| Eight phones in a batch, with GFNI too | 18.5 | 20.9 | 85.6 | 12.6 |
| Less work to collect packets, and one buffer of factors | 17.7 | 20.6 | 84.4 | 11.4 |
| 32 in a batch that share one buffer, with no turns | 17.2 | 20.1 | 85.1 | 10.9 |
| Factors in GFNI's own field, and turns only for large layers | 16.5 | 19.3 | 80.0 | 10.8 |
| A lone packet's rows indexed as its copies | 16.4 | 19.2 | 79.4 | 9.5 |

What did not pay:

- Hashing without the prefetch, with half the distance, or in turns of 16 kB changed nothing or lost up to 7%.
- We guessed that the hash waited for L2 or for unaligned loads. It takes 13.1 ns a packet from L2,
  12.8 from L1, and 12.9 with aligned packets of 1,024 bytes. So neither a padded layout nor hashing
  each group as it is recovered has anything to gain. Huge pages changed nothing either.
- The AVX2 tile spills one register. Ending that gained nothing.

## The limits

Bare loops of instructions on the same core, in nanoseconds for a packet of 1,000 bytes:

| Work | Bare loop | Our kernel | Limited by |
|---|---|---|---|
| XXH3, without its scrambling | 10.6 | 13.1 | Five instructions a line, on four 256-bit pipes |
| A multiply-add with GFNI | 4.3 | 4.3 to 5 | One 512-bit multiply a cycle |
| A multiply-add with AVX2 | 10.7, and 2.4 to split nibbles | 13.5 to 15 | Shuffles and XORs on four pipes |
| Reading from L2 | 9.0 | 9.7 | 32 bytes a cycle. It bounds a group that lost one or two |

Fusing the hash into the products could fill the quarter of the pipes that GFNI leaves idle. By
counting we put that at a tenth of the whole, for a second copy of every tile, and did not build it.
An AES-based hash would save about as much, and we would not trade XXH3 for one of our own making.

## Choosing g and G

Near the smallest budget the dense design leaves a binding promise about 1% of slack in its failure,
and one slot can be worth the whole 0.25% of bitrate. The first search (`16e5154`) judged a code on the
4,096 paths of each promise, which showed it 0 to 2 more failures. So bold codes looked free. When the
certifier refused them, one allowance shrank for all layers, until none was left.

We planned the four examples at the smallest budget and 1 to 11, 20, 40 and 100 slots above it:

| Search | Budgets of 60 that fell back on dense rows | A further segment of Kestrel, median |
|---|---|---|
| The first | 8 | 91 ms |
| Marginal paths, whole slots, and refusals that teach only their own layers | 0 | 137 ms |
| More paths only where slack is under 5%, and the layers' codes combined exactly | 1 | 104 ms |
| **A thorough certificate where packets stay, and a dearer slot after an overshoot** | 0 | 100 ms |

- Marginal paths are the 1,024 of 16,384 on which a code is likeliest to matter, with weights. A path
  that only just decodes counts a sixteenth, so codes that lose no path can still be ranked.
- A fraction of a slot had been priced as a fraction, but the search can only move whole ones.
- The one fallback of the third row was not the code's fault. Its failure was estimated at 0.996 of the
  limit and bounded at 1.002, so it needed more paths and no safer code.
- Where the first search did succeed it was sometimes bolder, by up to 17% of the multiply-adds.
- Groups of one have a climb of their own. At 2,500 slots they took 9.5 µs and groups of two 13.4, so
  a climb from larger groups stopped at three or four.

## The cost model

We fitted `cost.h` by least squares on relative error to 153 random layers: 200 to 1,400 bytes, 40 to
600 packets, 1% to 45% loss, and groups from one packet to the whole layer. Nine in ten came out
between 0.88 and 1.10 of the measurement. The fit dropped the cubic term for inverting, and a layer of
2,000 packets then showed it missing by up to seven times, so that price comes from that layer. The
prices of a lost packet and a damaged group were lowered by estimate after the last step above.

## Against earlier versions

Microseconds of `simulate --threads 1` for each of 1,200,000 outcomes, as the median and the range of
three alternating runs on one core, with the routine of `bench/run goals`. Each version ran at 0.5%
above its own smallest budget, 1,418 and 756 slots for both old ones, but for the row at 2,500. The
machine's load was between 20 and 75.

| Work | `487de11` | ISA-L 2.32 | `0131134` |
|---|---|---|---|
| kestrel-arena | 16.9 (16.9 to 16.9) | 89.6 (89.4 to 89.7) | 44.2 (43.7 to 44.3) |
| tight-cell | 23.9 (23.6 to 23.9) | 64.0 (63.6 to 64.1) | 38.8 (38.7 to 38.8) |
| 2,500 slots | 11.8 (11.8 to 11.9) | 113.2 (112.9 to 114.8) | 11.1 (11.1 to 11.4) |
| kestrel-arena, AVX2 | 32.8 (32.6 to 33.8) | | 108.1 (107.8 to 109.0) |
| Four times the bitrate | 79.2 (79.0 to 79.2) | 1,601 (1,601 to 1,605) | |

| Work | `0bdb1da` | ISA-L 2.32 | `88d8a97` |
|---|---|---|---|
| kestrel-arena | 17.3 (17.2 to 17.5) | 89.3 (89.1 to 90.0) | 67.7 (67.7 to 67.7) |
| tight-cell | 23.4 (23.3 to 23.5) | 63.7 (63.5 to 63.8) | 56.8 (56.7 to 57.1) |
| 2,500 slots | 11.9 (11.9 to 12.0) | 114.2 (113.4 to 114.3) | 108.3 (107.7 to 108.5) |
| kestrel-arena, AVX2 | 34.5 (34.2 to 34.7) | | 183.8 (183.5 to 187.3) |

The other crowds of `487de11`, with smaller crowds in the first two, ranged over 18.9 to 19.3
(long-fades), 36.8 to 38.5 (same-average), 17.0 to 17.3 (five layers) and 21.0 to 21.2 (1,400 bytes).

On an idle machine without GFNI, over 8 segments of Kestrel Arena, `1ad54d5` took 47.1, 52.8 and 49.6,
in turn with 158.1, 174.4 and 157.5 for `0131134`.

Two goals are missed. The tight cell's plan has 2,750 multiply-adds where our hand-set one had 2,057,
which gave up 0.44% of the bitrate. Graded XOR took 18.9 µs at that same loss, so it would miss too.
At 2,500 slots the old planner's sparse rows were cheaper than dense global rows for the rare phone
that loses every copy, and planning took less time.

The next thing to build is graded XOR as a second family for CPUs without GFNI and for crowds like
same-average, with a certificate from real decodes of the marginal paths.
