# A checksum with a proved bound

From coding version 5 a layer is verified by carry-less NH under a polynomial. Any difference passes with a chance of at most
2^-64 + 2^-117, and hashing is faster than it was with XXH3. [The manual](../../docs/internals/coding.md#the-checksum) defines it.

## The problem

The first promise rests on the checksum, and XXH3-128 states no bound. It multiplies the halves of each keyed word, 32 bits by 32,
and adds up the products of 16 lines. Decoding copies a flipped bit into the packets that it recovers, at the same place in each. Two
such flips cancel if the other halves are equal (2^-32) and the bits go opposite ways, before and after keying (1/4). With those 32
bits forced equal, the library missed 18,786 of 100,000 flips. That is [Y15](../bugs/Y15-copied-flip-passes-xxh3.md).

Hashing was also a quarter of a phone's time, 7,200 lines of 64 bytes in Kestrel Arena. So the aim was 2^-64 at 0.5 ns a line.

## The proof

Take two inputs of K packets with L lines each, which differ. They are fixed before the key is drawn, and the key is uniform.

1. Some column, that is one lane of one line, differs in some packet p. It holds (a, b) in one input and (a', b') in the other.
   Say that a differs from a'. If only b differs, swap the roles of k and k'.
2. Fix all of the key but k'[p]. The product k[p] k'[p] is in both sums and cancels. So the difference of that column's two sums is
   (a + a') k'[p] + c, where c does not depend on k'[p].
3. Polynomials over GF(2) have no divisors of zero, and these products are not reduced. So each of the 2^64 values of k'[p] gives
   another difference, and any one difference has a chance of at most 2^-64.
4. The hashes differ by a polynomial in r and s. Its coefficients are the differences of the 4 L sums, each with a monomial of its
   own, and its degree is at most L - 1 + 3. For it to be a given constant, our column's coefficient must take one given value.
5. Otherwise it takes that constant on at most a share (L + 2) / 2^128 of the points (r, s), by the lemma of Schwartz and Zippel.
   The points are independent of the packets' keys.

A payload has at most 1,025 lines, so the sum is below 2^-64 + 2^-117. The columns share their keys, which the proof allows, since
it looks at one column only. If the run, segment, layer, K or payload differs, the two masks are independent and uniform, and
the checksums agree with a chance of 2^-128.

The checksum travels [in the coded bytes](lean-header.md), so it can be damaged too. The input is then all else: the video, the length
and the padding, with zeros in the checksum's place. If the input is whole, a damaged checksum never passes. If it is not, the two hashes
must differ by just the checksum's damage, which is the given constant of step 4. A packet's share may be copied into others by decoding,
so the damage may depend on the true checksum. The mask makes that uniform whatever the key is, so the key is still uniform given the damage.

It assumes two things.

- **ChaCha20's streams are as good as uniform.** The coefficient seed has 32 bits, so no statement over the seed alone could go below
  2^-32. The chance is over the cipher, taken as a random function. SplitMix64 would have been cheaper. But the same seed draws the rows,
  which decide where a flip is copied to, and we would have had to assume that two streams of a weak generator are unrelated.
- **The damage takes no notice of the key.** Whoever has the seed can forge a layer. Signatures are for that. The same assumption leaves
  out a mixture of two contents that were sent as one layer of one segment, since their two checksums share a mask. The plan's tag keeps
  those apart, and promise 2 says that they do not exist.

The bound is tight: a flip is missed whenever the keyed word beside it is zero. It is above the 2^-64 that we aimed at by one part
in 2^53. Only a key as long as the layer removes that term, and it takes 2.4 times as long.

## The roofline

One core of a Sapphire Rapids VM, at 3.25 GHz by a chain of additions. A line loads in 1.05 cycles with AVX-512, and in 1.7 with AVX2.
A carry-less product takes one cycle at any width, on one port.

| For one line | Products | Vector operations | Ports | Floor, cycles | Reached | ns |
|---|---|---|---|---|---|---|
| AVX-512 | 1 | 2.5 | 2 | 1.25 | 1.6 | 0.49 |
| AVX2 with VPCLMULQDQ | 2 | 6 | 3 | 2 | 2.7 | 0.84 |
| PCLMULQDQ alone | 4 | 12 | 3 | 4 | 4.5 | 1.37 |
| No such instruction | 100 integer ones | | | 100 | 178 | 55 |

**So 0.5 ns is met with AVX-512, and missed with AVX2, whose floor is 0.62 ns.** NH already takes just one product for two words.
AVX2 CPUs before Ice Lake and Zen 3 have only PCLMULQDQ, and hash somewhat slower than with XXH3. A CPU with no carry-less product, such
as a Raspberry Pi 4's, hashes nine times as slowly as before. We had no such machine, and no aarch64 but QEMU's.

## The rivals

Nanoseconds a line, the least of 1,001 tries, on 256 strips of two lines in L1. The rivals are inner loops that we wrote after each
design, with no start, end or second level, which flatters them. The program is in [checksum-rivals.patch](../patches/checksum-rivals.patch).

| Inner loop | AVX-512 | AVX2 | What its bound rests on |
|---|---|---|---|
| Loads alone | 0.32 | 0.52 | |
| 1 AES round, in chains of our own | 0.37 | 0.47 | Nothing. A search bounded single trails by 2^-72, and we estimated 2^-48 for a scatter of bytes. |
| **Carry-less NH, a key for each packet, whole** | **0.49** | **0.84** | The proof above |
| 2 AES rounds, as LeMac | 0.67 | 0.69 | A search of trails by MILP |
| Carry-less NH, a key for each word of 32 lines, whole | 0.68 | 1.06 | The same proof, with 2^-103 for the second term |
| Carry-less multilinear | 0.76 | 1.34 | Proved, 2^-64 |
| XXH3, from an earlier trial at 3.6 GHz | 0.77 | 0.97 | Nothing |
| Integer NH, once | 1.04 | 1.20 | Proved, but 2^-32 |
| Carry-less NH with a parity, as UMASH's fingerprint | 1.06 | 1.70 | Proved, well below 2^-64 |
| Integer NH with a parity, as HalftimeHash | 1.13 | 1.72 | Proved, a few bits short of 2^-64 with two sums |
| Carry-less NH, a key as long as the layer | 1.19 | 1.49 | Proved, exactly 2^-64 |
| 4 AES rounds, as EliMAC | 1.34 | 1.48 | Proved for independent round keys, near 2^-113 |
| A polynomial in GF(2^128), as GHASH | 1.34 | 2.94 | Proved, the length times 2^-128 |
| Integer NH twice, as UMAC-64 | 1.43 | 2.34 | Proved, 2^-64 |
| Integer NH of 64 bits, as VHASH | 3.3 | 3.3 | Proved, 2^-64 |

Of the papers we could open only the beginnings of LeMac's (Bariant and others, ToSC 2024), CLHASH's (Lemire and Kaser, 2015), UMASH's and
HalftimeHash's. The other bounds are from memory, and nothing here rests on them.

- **The AES hashes that are fast have no proof.** LeMac's authors argue its differential security by a MILP model. Such a model counts
  the active S-boxes of one trail, with its rounds taken as independent, and a difference can cancel along many trails. The bound that is
  proved for all trails together needs four rounds. LeMac is the only rival that beats us anywhere, by 0.15 ns with AVX2.
- **CLHASH and UMASH as published** end in 64 bits, and their second levels lose some of those. They also want their bytes in one
  piece. We kept their first level.
- **A parity line** would square the first term, for twice the time.

## What each step gained

1. The first design followed CLHASH: blocks of 32 lines, a key for each word, and a Horner step for each block. We had expected its
   products to bound it, at 1.25 cycles. It took 2.2, because each line loads a line of key as well. It is in
   [checksum-in-blocks.patch](../patches/checksum-in-blocks.patch).
2. With one key of 16 bytes for each packet, all the lanes and lines of a strip share one broadcast load. That gave 0.68 to 0.49 ns, and
   1.06 to 0.84 with AVX2. It also removed the blocks: the second level takes five products for each line of a packet, whatever K is.
3. Two points in place of one and its fourth power leave nothing to precompute.

## What a phone gains

CPU microseconds for one more phone and segment, at 0.5% above the smallest budget, as the slope of `simulate --threads 1` between
200,000 and a million outcomes. 491e7f72 and the new code took turns, three times each, while other work filled the machine.

| Work | GFNI, before | After | AVX2, before | After |
|---|---|---|---|---|
| Kestrel Arena | 22.8 to 23.5 | 18.4 to 20.3 | 35.6 to 36.2 | 30.4 to 31.6 |
| A tight cell | 21.7 to 27.8 | 17.4 to 21.7 | 36.9 to 38.4 | 31.0 to 33.2 |
| The measured venue | 4.8 to 6.6 | 3.4 to 5.6 | 6.2 to 6.4 | 4.7 to 5.2 |
| A capped ladder | 18.4 to 21.0 | 15.6 to 16.3 | 27.8 to 28.3 | 23.1 to 27.1 |
| Football | 19.2 to 19.7 | 14.8 to 22.0 | 25.0 to 26.2 | 20.2 to 20.4 |
| Geometric mean | 16.1 to 17.2 | 12.6 to 14.7 | 22.6 to 23.0 | 18.5 to 19.4 |

By the medians that is 1.26 and 1.21 times as fast. One run of football was slower than its rival, 22.0 for 19.2.

Drawing the keys takes 6.8 µs for a segment of 501 source packets, once in each process. A Kestrel phone saves about 3.5 µs, so a receiver
that plays only one phone pays about 3 µs more than before, and one of two breaks even.

## Other choices

- **The run is only in the mask.** The checker compares a rehearsal's plans with a simulation's, which has another run. It takes the
  masks off, and still compares every bit. With the run in the key, it could only have left the checksums out.
- **Phones share the key and the mask,** which follow from a header and the announcement. Each has its own sums.
- **Stored plans keep XXH3,** through the library's own function. Our copy of its inner loop for three kernels is deleted, so their
  phones decode one at a time. A phone of versions 3 and 4 also hashed the last packet's padding, so it still does: a flip there
  decides an outcome.
- **The hash's loop is chosen apart from the kernel,** since AVX2 says nothing of VPCLMULQDQ. It is never wider than the kernel, so
  `LAYERCAST_KERNEL=avx2` still measures AVX2.

## Tests

- `Phone.CatchesAFlipThatDecodingCopiedWhichXxh3Missed` forces Y15's 32 bits. Real phones then report false layers under version 4, and
  none under version 5.
- `LineHash.MissesACopiedFlipOnlyIfAll64BitsConspire` forces bits against the new key. With 3 and 6 left free it misses an eighth and a
  64th of the flips, and with 32 none.
- Every loop is held against a bit-by-bit definition, at every width of strip, and under QEMU too.
- The known answers come from the checker's Python, which has its own ChaCha20.
