# The same terms in fewer cycles

The aim was a phone at 1.8 times the speed of 491e7f72, with GFNI and with AVX2 alone. Half of that was to come from a code with fewer terms,
and half from this page. **This half gives 1.17 times with GFNI and 1.09 with AVX2.** What is left is mostly the checksum's products, which we could not make fewer.
With the lighter rows, [the goal is missed](#against-070): 1.27 times with GFNI, and 1.14 with AVX2, or [1.17 since 008dd36b](#after-the-tight-cell-was-mended).

Times are CPU microseconds for a phone and segment from `bench/crowd_bench`, on a busy AMD EPYC (Zen 4, 3.7 GHz). Rivals ran at once on one core, and
equal programs then agree within 1%. From one block to the next the machine's speed differs by up to a half, so compare only within a block.

## The roofline

Cycles for a line of 64 bytes, the least of 400 tries ([the program](../patches/phone-cycles-trials.patch)).

| | Zen 4, AVX-512 | Zen 4, AVX2 | Zen 3 |
|---|---|---|---|
| Its carry-less products alone | 2.06 | 4.06 | |
| The hash, in strips of two lines | 2.7 | 4.05 | 4.0 |
| A term of a sum | 1.3 to 1.5 | 1.3 to 1.6 | 1.3 to 1.6 |
| A hashed line and 1.33 terms, in turn | 4.8 | 6.0 | 5.9 |
| The same, interleaved | 4.1 | 5.2 | 5.1 |

A load takes 1.02 cycles, a store 2.1 and a GFNI product 1.03. **A carry-less product takes two cycles at any width,** where the
[checksum's roofline](checksum.md#the-roofline) counted Intel's one. That is why it gained nothing on rented EPYCs, and with AVX2 it is slower than XXH3 was.
The product also holds up other work: with two more vector operations beside it, it takes 2.3 to 2.65 cycles.

| A Kestrel phone, in thousands of cycles | AVX-512 | AVX2 |
|---|---|---|
| 7,200 hashed lines, by their products alone | 15 | 29 |
| With 17,600 terms, at the speed of the interleaved loop | 38 | 45 |
| 6,200 dense products | 6 | 15 |
| All three, in µs at 3.7 GHz | 12 | 16 |
| Measured here, with each batch at its quickest | 17.9 | 26.1 |

So the phone stands at 1.5 and 1.6 times the time of its three loops, on a machine whose other threads were busy. By the profile, those loops are about 72% of it with GFNI and 78% with AVX2.
No other function has over 4%.

## What each step gains by itself

Each row takes one step out of the whole. Kestrel Arena has 970 slots and football 1,946, both with the rows of 0.7.0.

| | Kestrel, GFNI | Football, GFNI | Kestrel, AVX2 | Football, AVX2 |
|---|---|---|---|---|
| Before, at 350674be | 24.2 | 22.0 | 33.5 | 25.8 |
| **All steps** | **20.5** | **18.8** | **30.7** | **23.8** |
| Without 1, the solver in registers | 21.8 | 19.0 | 32.2 | 23.8 |
| Without 2, transposing | 21.5 | 21.2 | 31.8 | 25.4 |
| Without 3, adding beside the hash | 21.9 | 19.8 | 31.0 | 24.3 |
| Without 4, fetching ahead | 21.1 | 19.8 | 31.3 | 24.5 |

1. **Small systems are solved in registers.** With at most 128 rows, each has a byte that counts its unknowns and one that sums their numbers. The prototype tried that first
   on every system, and with AVX2 football came out no faster: its phones have hundreds of rows, and the attempt was wasted. Now [bands](shuffled-decoder.md#the-decoder) go first unless a row has over two
   unknowns on average. Limits of 1 and 3.5 were within 0.5%. The rule reads only the header and what was heard. It takes other rows, which shows under `corrupt`, so stored plans keep the old order.
2. **A batch's heard slots are sorted by transposing.** A phone needs its bits by packet, and has them by slot. Looking them up with AVX-512 permutes and AVX2 gathers took 0.6 and 1.0 µs
   in football. Two transpositions of 64 phones take 0.07, in plain C++. The row without this step looks up every bit, as fewer than four phones do, so it overstates the gain.
3. **One phone's strip is hashed while the next phone's is added up.** The hash waits for products, and sums for loads. With XXH3 [this gained nothing](shuffled-decoder.md#options). The two phones have scratch apart, and
   share nothing but the loop. Nobody may now write to a shared strip, so the hash takes the checksum's own bytes as zeros by a correction of 32 products. Unrolling sums of 3 to 8 terms gave 2% of this with GFNI, and nothing with AVX2.
4. **The next strip is fetched during this one,** a few packets with each phone.

Three steps serve other works:

| Work | Before | After | Step |
|---|---|---|---|
| `corrupt = 0.0005`, with a promise of a half | 43.0 | 28.8 | Only a flip in the same layer takes a phone out of its batch. This includes steps 1 to 4. |
| | 28.8 | 16.2 | Up to four flipped packets get strips of their own, and the phone stays. |
| The LTE stadium | 19.0 | 17.0 | Powers are compared with a mode's level as vectors. |
| What 1,024 bytes a packet cost more than 1,023, with GFNI | 4.5% | 3.7% | The last line has only shares. All but 20 must be zero, so the phone checks that, and adds their known sum. |
| The same with AVX2 | 6.3% | 3.9% | |

**The last is only partly mended.** Each term of that line still costs a load. To skip it, a phone would have to leave most shares unread, and a flip there would no longer fail it.

## What failed

| Tried | Result |
|---|---|
| Batches of 16, 32, 128 and 256 | Level at 32, and 3 to 5%, 3% and 11 to 20% slower. We blamed the programs' falling out of the cache, but fetching them ahead gained nothing. |
| Strips of one line above 180 packets, to fit a first cache that two threads share | 5% slower |
| Strips of four lines, and of two for all layers | 4 to 7% slower, and within 3% |
| Fetching the first strip while phones solve | Nothing |
| [Fewer scalar instructions in the hash](../patches/phone-cycles-indexed.patch), and a third fewer vector ones in AVX2's sums | Nothing |

### A cheaper hash

The goal needs about 0.5 ns a line. Zen has 0.73 with AVX-512, and 1.1 with AVX2. We found no hash with a proof that takes fewer than about five operations for each vector.

- **Integer NH of 32 bits with a parity** is the nearest. Packets lie in a grid. Each row has a sum of its own, and each column a parity. Damage in two rows must pass two independent tests of 2^-32, and
  damage in one shows in a parity. Its inner loop takes 2.8 cycles with AVX2, for our 4.0, and 2.5 with AVX-512, for 2.7. But the rows' sums and the parities must be hashed again, by a polynomial if the bound is to stay 2^-64.
  We reckon that at 0.5 to 1 cycle a line for layers of 100 packets. That leaves Zen 3 at most a tenth of a phone, and Intel, at 1.6 cycles today, would lose a fifth. We built only the inner loop.
- **Products of 16 bits** take two operations, but need three parities.
- **Chains of AES rounds** take one. We know no way to bound all their trails together.
- **Hashes of XORs alone,** such as Rogaway's buckets, read each line three times, which costs more than the product.

## Against 0.7.0

The slope of `simulate --threads 1` between 200,000 and a million outcomes, in three runs. Ours has the dealt rows as they stood just before they landed, and the same budgets as 491e7f72.
On an idle Zen 3 the two took turns. On the busy Zen 4 they ran at once, on one core for each work.

| Work | Zen 3, 491e7f72 | Ours | Zen 4 with GFNI, 491e7f72 | Ours |
|---|---|---|---|---|
| Kestrel Arena | 32.7, 32.7, 32.5 | 23.2, 24.4, 23.2 | 27.9, 32.4, 29.5 | 20.0, 22.9, 19.9 |
| The tight cell | 33.1, 34.1, 34.2 | **39.8, 40.4, 39.0** | 31.1, 35.1, 31.4 | 29.0, 33.2, 29.7 |
| The measured venue | 5.8, 5.5, 6.0 | 5.3, 5.6, 5.1 | 6.3, 6.0, 6.2 | 4.8, 4.3, 5.2 |
| A capped ladder | 26.5, 27.3, 25.7 | 20.7, 21.3, 20.1 | 25.3, 32.8, 24.6 | 19.9, 24.8, 17.9 |
| Football | 23.5, 23.2, 21.6 | 20.1, 21.0, 19.5 | 24.1, 27.9, 26.7 | 18.3, 21.8, 21.1 |
| Speed-up of the geometric mean, for a goal of 1.8 | | 1.14, 1.09, 1.15 | | 1.27, 1.29, 1.27 |

**The tight cell was 17% slower than in 0.7.0 with AVX2.** The hash is slower there than XXH3 was, and 30 of its third layer's 55 repair packets are dense rows. By a profile on Zen 4, dense products are 38% of such a phone with AVX2. It has [since been mended](#after-the-tight-cell-was-mended).

| On Zen 4 | ISA-L 2.32 | Times ours | Goal |
|---|---|---|---|
| Kestrel Arena | 138.9, 109.6, 150.1 | 6.9, 4.8, 7.5 | 7 |
| The tight cell | 93.8, 95.0, 88.3 | 3.2, 2.9, 3.0 | 4.5 |

Both are missed. ISA-L ran for only a part of each run, so the machine's changes of speed are in these ratios. By the medians, 491e7f72 stands at 4.7 and 3.0 here.

On Zen 3 the goal for football is 13 µs. Its 7,000 lines take 28,000 cycles in products alone, which is 9 to 11 µs, and we stand at twice that. So with this hash the goal is hardly within the hardware's reach.

With all 32 vCPUs of a Zen 3 playing Kestrel Arena under the old rows, the median one took 38.1, 43.2 and 41.5 µs at 350674be, and 39.8, 42.8 and 39.9 with these steps. **That is no gain.**
Two threads of a core presumably fill each other's waits already, and share its one multiplier. We could not time that with GFNI.

### After the tight cell was mended

008dd36b gave that layer fewer dense rows. Then 6444f18c and 491e7f72 took turns on an idle AMD EPYC (Zen 3, kernel `avx2`), by the same method and at the same budgets.

| Work | 491e7f72 | 6444f18c |
|---|---|---|
| Kestrel Arena | 32.4, 32.8, 32.6 | 23.2, 25.8, 23.6 |
| The tight cell | 33.9, 34.6, 32.7 | 32.5, 35.3, 33.0 |
| The measured venue | 5.7, 5.9, 5.4 | 5.7, 5.2, 5.4 |
| A capped ladder | 26.7, 27.3, 24.3 | 20.2, 22.0, 21.3 |
| Football | 23.5, 24.9, 22.6 | 19.4, 21.8, 20.0 |
| The geometric mean | 20.9, 21.4, 19.9 | 17.6, 18.7, 17.8 |
| Its speed-up, for a goal of 1.8 | | 1.19, 1.14, 1.12 |

**The tight cell is level with 0.7.0 again, and the goal is still missed:** 1.17 times, by the medians. The venue's gain is within the noise too. No work's mean bitrate fell by more than 0.4%.

Each run went on to the first two rows of `bench/run goals`, which count all of `simulate`'s CPU, planning included.

| Work | Commit | Ours | ISA-L 2.32 | Times ours |
|---|---|---|---|---|
| Kestrel Arena | 491e7f72 | 35.5, 34.9, 33.3 | 220.4, 215.5, 215.1 | 6.20, 6.18, 6.45 |
| | 6444f18c | 24.4, 24.2, 24.2 | 211.4, 215.7, 216.9 | 8.67, 8.92, 8.97 |
| The tight cell | 491e7f72 | 35.3, 36.3, 34.7 | 156.3, 156.0, 155.5 | 4.43, 4.30, 4.48 |
| | 6444f18c | 35.1, 34.5, 35.3 | 161.9, 154.3, 161.4 | 4.61, 4.47, 4.58 |

Here the medians pass 7 and 4.5, the second by less than the noise. But ISA-L has no GFNI on this processor either, so that does not undo the misses on Zen 4, which we did not time again.

## What is left

- A receiver of one phone spends about 145 µs on a segment's headers and keys, and 65 on each of its first four phones, drawing rows included. No function has over a tenth of that.
- Under true fading, following the field takes 2.6 to 6.5 µs of 18 to 24.
- In segments of 200 ms with four streams, a phone went from 10.6 to 10.1. Half of it is the hash and the sums, and the rest is spread over small dense layers.
- A plan that is refused and sent all the same is dense, at about 100 µs a phone.
