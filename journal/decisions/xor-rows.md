# Decoding XOR rows in strips

[The shuffled code](shuffled-decoder.md) has since replaced these rows. They followed [groups](code-groups.md). [The order of the rows](xor-order.md) has a
page of its own. Times are microseconds for a phone and segment, on one core of an AMD EPYC (32 kB of
L1 data, 1 MB of L2, GFNI) in a virtual machine whose load was 30 to 150. Equal runs differed by up
to 10%, and now and then by 30%. AVX2 is the same core with `LAYERCAST_KERNEL=avx2`.

## The problem

A group's packet costs k multiply-adds, and without GFNI each takes three times an XOR. Near the
smallest budget 0.3.0 took 36, 65 and 100 with AVX2 on kestrel-arena, tight-cell and same-average.
Graded XOR had halved that, but read each term from L2, and could not decode early.

## The decoder

1. `XorSolver` works on row numbers alone: peel, inactivate, eliminate over GF(2). The planner's
   `ShortfallFinder` is the same code, so the certificate is for the decoder that phones run.
2. `XorProgram` turns a solution into a list of offsets. A row's own unknown is replaced by the row's
   packet and a gap by zeros, so every sum has w terms and the inner loop's length never changes.
3. A batch copies 128 bytes of each packet side by side. Each phone runs its program on them, in
   scratch that the next phone overwrites, and hashes at once. Hence the checksum in strips. Its 256
   trailing zeros spare the kernel XXH3's special cases for short inputs and for the last stripe.

A phone with a flipped bit, `explain` and the library run the same solver and program on packets of
their own, and copy the recovered strips out.

## Options

`phone_bench` with an even schedule, 20,000 phones, and these packets and w:D by layer:

| Crowd | Packets | w:D |
|---|---|---|
| kestrel-arena | 191, 264, 248, 347 | 4:64, 5:41, 7:11, 13:4 |
| tight-cell | 88, 155, 187, 300 | 7:18, 9:7, 14:6, 26:5 |
| same-average | 78, 172, 180, 374 | 8:23, 7:18, 15:6, 16:5 |

The first four rows are single runs. The last four are the least of three, taken later under more load,
so compare them only with each other.

| Decoder | AVX2 | GFNI |
|---|---|---|
| The general decoder on XOR rows (`1c48369`) | 232, 202, 383 | 151, 127, 211 |
| Programs over strips | 21.1, 19.9, 27.4 | 15.9, 15.6, 21.3 |
| The hash's keys and sums kept off the stack | 17.2, 17.0, 23.3 | 15.4, 15.2, 21.1 |
| The new order, and each row a checkpoint | 16.4, 17.3, 23.6 | 14.4, 15.5, 21.1 |
| Strips of 128 bytes, batches of 32 | 17.1, 18.2, 24.2 | 14.9, 15.9, 22.1 |
| Strips of 64 bytes | 17.3, 18.4, 25.2 | 16.7, 18.4, 24.5 |
| Strips of 256 bytes | 17.0, 18.0, 24.8 | 14.3, 15.2, 21.2 |
| **Strips of 128 bytes, batches of 64** | 17.9, 18.3, 24.3 | 15.3, 16.9, 22.9 |

- We guessed that the hash would run at its bare rate once it read from L1. It took 10 µs, because GCC
  copied all 17 keys to the stack in every call. Two empty `asm` statements ended that.
- We guessed that strips of 64 bytes would win, since a top layer's 128 exceed 32 kB. They did not.
  256 gain 4% with GFNI only, and would double a lone phone's strips. The variants are one constant
  each, `kStripBytes` and `kMostInBatch`; 256 also needs the copy to stop at any of its four lines.
- Batches of 64 are within the noise near the smallest budget, and win where slots abound, since there
  is more to copy: 13.4, 12.2 and 12.7 for 32, 64 and 128 at 2,500 slots. Receivers still play 32 at once.
- Prefetching the next strip while copying left the copy at 5 to 6% of the time.
- After an elimination, a late packet gets its share of the inactive unknowns from tables of four,
  and is not recovered again with w terms. A model of recovering again gave 689, 1,000 and 1,567 terms,
  and the decoder does 604, 824 and 1,348. We built only the tables.
- Indexing strips for every code took a lone phone of the sparse codes to 1.04 MB. Only XOR layers have
  that index now.

## Decoding early

The first rule had a checkpoint at the end of each round of rows. It fell with the first order: once
rounds take turns, they all end together. But peeling needs no stages. It takes the rows in the order
of their slots and stops when no unknown is left, so later rows cannot change its choice, and it costs
w terms a packet whenever it ends. So every row is a checkpoint, and only elimination and dense rows
wait for the layer's end.

The set of lost packets must be final first. Two header bits mark the last source packet and the
layer's last packet. A phone stops at the first missing slot whether or not it would hear it. Before,
it skipped those that its channel would lose, which no real phone can know.

A receiver of one phone now looks once 60 ms before the block's end. A phone that cannot peel by then
still has its work at the end. We have not measured how many those are, nor tried elimination at an
earlier checkpoint.

## Against 0.3.0

All the CPU of `simulate --threads 1` for 40,000 phones, planning included, at 0.5% above each version's
smallest budget. The new one is `bb63b56`. Planning costs it about 2 s once, which is 5 µs of a run of 10
segments and under 2 of the examples' 30. These are single runs, unless a range is given.

| Work | Kernel | 0.3.0, 10 segments | Now, 10 segments | Now, 30 segments |
|---|---|---|---|---|
| kestrel-arena | AVX2 | 35.6 to 36.9 | 22.4 | 19.5 |
| tight-cell | AVX2 | 64.5 to 68.3 | | 24.1 |
| same-average | AVX2 | 103 | 32.1 | 28.4 |
| kestrel-arena | GFNI | 22.6 | 20.3 | 19.0 |
| tight-cell | GFNI | 28.6 | 21.8 | 19.7 |
| same-average | GFNI | 40.0 | 27.8 | |
| 2,500 slots | GFNI | 13.3, and 12.5 for 30 | 20.3 | 14.3 |
| 2,500 slots | AVX2 | 16.6 | 21.1 | |
| Five times the bitrate, 7,500 slots, 10,000 phones | GFNI | 100 | 164 | |

Without GFNI that is about 1.8, 2.7 and 3.6 times as fast, short of the goals of 2, 3 and 4. Where slots
abound it is slower. At five times the bitrate about a third of that short run is planning, and the
phones alone are about level with 0.3.0.

## The limits

For Kestrel Arena with AVX2, hashing takes 36% of the phones' time, sums 18%, dense rows 14%, solving
and writing programs 15%, and copying strips 6%. 85% of the hash is in its unrolled loop, which has the
ten vector operations a line that XXH3 asks for. So the rest of the gain lies in fewer terms and rarer
shortfalls, which the planner's rule sets, and in cheaper planning.

Where slots abound groups had no copy to make, and strips have all the layer's packets to copy. At five
times the bitrate a strip of all packets no longer fits L1, so each term is read from L2 again.
