# The decoder and the phone

The method and the codes named here are those of `codes.md`.

## Peeling, inactivation or elimination

All three ran on the same sparse rows (`codes-rivals.patch`).

| Decoder | Tight cell, sparse B | Kestrel, repeated and sparse D |
|---|---|---|
| Elimination over all lost packets | 3,710 multiply-adds, 52.1 µs, 3,734.9 kbit/s | 334, 15.3 µs, 3,983.6 kbit/s |
| Peeling alone | 627, 16.9 µs, 2,273.6 kbit/s | 50, 19.0 µs, 3,838.7 kbit/s |
| **Peeling with inactivation** | 1,938, 44.2 µs, 3,734.9 kbit/s | 121, 14.0 µs, 3,983.6 kbit/s |

Peeling alone is cheap because it gives up. Inactivation decodes exactly what elimination does, so
the planner's probabilities depend on the code and never on the decoder. Its gain here is smaller
than the counts suggest, 15% and 8%, because a dense term costs under half as much as a sparse one.
It grows with the layer, as elimination is cubic.

The inactive packets' shares go down the peeled rows a second time, sparsely. One dense product
would do the same in (peeled times inactive) terms, which is as cheap for 250 packets and far dearer
for 2,000. We reckoned that and did not build it.

## What did not pay

Scanning whole rows for their few lost entries was 13% of the tight cell's profile, so we had the
peeler keep a short list of them for each row (`decoder-short-lists.patch`). Filling the lists cost
what reading them saved: 45.4 to 44.7 µs in the tight cell, and 14.7 to 15.9 µs in Kestrel, as
medians of nine alternating runs.

## Inverting

The first inverter updated every row for every equation. We had sized it for the mean of 41 lost
packets, where it takes a few microseconds. The profile showed most of its time in matrices wider
than 128: fades make the loss of a layer all or nothing. It now takes 16 equations at a time, and
both of its cubic parts are tiled products.

## The cost model

`decode_ns` is linear in a few counts: packets hashed, sparse and dense terms, peeled packets and
the inverted matrix's size. The number of inactive packets comes from a Poisson picture of peeling,
with no fitted constant. We fitted the prices by least squares on relative error, over 192 layers:
100, 1,000 and 1,400 bytes; 38 to 800 packets; 1% to 40% loss; and dense, binary, sparse and
repeated codes. The fit was between 0.81 and 1.16 of the measurement for nine layers in ten. One
price, for each sparse row heard, came out as zero because those layers had few spare rows; we set
it to 2 ns by estimate, since Kestrel's have many. The count of multiply-adds is up to 37% too high
for 800 packets at 40% loss, where the peeler's choices beat the Poisson picture.

## One phone in a process

A cluster runs 40 such processes on a core, each within 1 MB. For a phone at 30% to 40% loss with
150 ms fades, over 3,000 segments of Kestrel:

| Code | `tune` | `play` | Most heap, GFNI | Most heap, AVX2 |
|---|---|---|---|---|
| Repeated and sparse | 109 µs | 89 µs | 820 kB | 925 kB |
| Systematic and dense | 119 µs | 176 µs | 1,061 kB | 1,166 kB |
| Plain | 133 µs | 482 µs | 814 kB | 919 kB |

The times are GFNI's. The peak comes from the rare fade that takes a whole layer: two buffers of 250
packets. That is too much to keep, so the receiver frees its scratch after such a segment
(`receivers.md`). The kernel's own scratch, 110 kB with GFNI and 215 kB with AVX2, belongs to the
thread and stays. Our first count missed it, because the encoder had taken it on the same thread.

Dense rows are drawn one by one
as they are needed, and sparse rows only for a layer that lost a packet.

Debian has ISA-L only as a shared library, and its xxHash is a header if asked. We wanted the
receiver static, so the portable kernel is our own and ISA-L serves as the tests' reference.

## Against the baseline

All the CPU of `simulate --threads 1` for each phone and segment, in microseconds: the median and
the range of three runs of each, alternating on one core. The tight cell's three pairs ran side by
side on three cores. The dense code ran for 6 segments and the others for 30. This was at commit
`516b1fe`, and `2ecb118` for the tight cell.

| | `baseline` | Then |
|---|---|---|
| kestrel-arena | 149.0 (148.3 to 149.2) | 17.2 (17.2 to 17.3) |
| tight-cell | 112.2 (111.8 to 112.6) | 46.2 (46.2 to 46.7) |
| kestrel-arena, systematic and dense | 148.3 (146.2 to 148.6) | 87.2 (87.2 to 87.6) |

We first timed the tight cell over 10 segments to save time, got 62.9, and went looking for a
slowdown in `simulate`. There was none. All phones hear the same coefficients, so one bad draw can
sink a short run, and the planner answers with denser rows.

## Measurements from before 0.6.0 was finished

### One layer

`bench/run sizes` times one layer under independent loss, over codes, packet sizes, layer sizes and
losses, beside the peer and what the planner's cost model expects.

To time an allocation of your own, give it to `phone_bench`, which `bench/run` builds:

```sh
build/bench/phone_bench examples/kestrel-arena.toml --segments 8 --phones 3000 \
  --set budget=1028 --set spread_ms=750 --packets 187,257,242,342 --shuffled
```

## The rules in detail, as of 0.6.0

### What a phone does

1. Its channel decides which slots it hears, and which of those have a flipped bit. It gets a
   private copy of such a packet, with the bit flipped.
2. From the base up, it takes the first copy that it heard of each source packet, and recovers the
   others from as many repair packets, which it chooses by its losses alone.
3. It hashes all the layer's bytes, received and recovered.
4. It stops at the first layer that it cannot verify, whatever its target.

| Cause | When |
|---|---|
| `none` | Every layer is verified. |
| `loss` | It heard fewer than K different packets of the layer. Copies count once. |
| `rank` | It heard K or more, but their rank is lower: by chance, or because its XOR rows leave more than its dense rows cover. |
| `failed` | The hash differs. It does not try again with other packets. |
| `missed` | The layer was verified after the deadline. |
| `feed` | It ran short, and its channel would have let through a slot that the simulator lacks. |

A layer is built from exactly K packets, so with `corrupt = c` it fails verification with chance
1 - (1 - c)^K.

The phones of one process share the packets, an index of their headers and the coefficients that
follow from those. They share no solved system, recovered byte or hash. Indexing drops and counts
packets with a damaged header and those of another run, segment or plan. The segment's plan is the
one that most of its packets name.

A process with many phones plays up to 64 in a batch, which go up the layers together. Each solves a
layer's XOR rows into a short program of its own. They then take turns to run those over one *strip*,
the same few hundred bytes of every packet, which stays in the cache, and hash it at once. A phone
with a flipped bit decodes alone. Outcomes are the same as one by one.

[The library](../../docs/library.md) gives a layer with the packet that makes its rank full.

## The rules in detail, as of 6444f18c

A phone recovers the e source packets that it lost from as many repair packets. If the layer's hash then differs, it does not try again with other packets.

| Rows | Method | Multiply-adds |
|---|---|---|
| XOR | Peel, inactivate and eliminate over GF(2). Dense rows serve only for the shortfall s. | About e w plain XORs, and s K |
| Dense, or a density of 0.4 and more | Invert the e by e system, then two matrix products. | e K |
| Sparser | Peel and inactivate, in the code's field. | About e K times the density |

A layer of under 20 packets, or with under about 13 repair packets, is dense. A sparse density is rounded up to a multiple of 1/65,536.
The kernel `gfni` needs GFNI and AVX-512 BW, DQ, VL and VBMI2, and `avx2` needs BMI2 too. The checksum uses the widest carry-less multiplication that the CPU has, up to the kernel's own width.
