# The kernels

All times are from one core of an Emerald Rapids Xeon at 3.0 GHz, in a virtual machine that was busy
with other work. Rivals ran alternately, and we give medians unless we say otherwise.

## The problem

On the peer's own code, dense and systematic, we wanted 1.5 times ISA-L 2.32's speed while also
hashing and drawing losses. It needs about 132 µs for Kestrel's mean loss. Our first decoder took
148 to 184.

A loop of bare instructions gave the limit: one 512-bit GFNI multiply a cycle, or 5.35 ns for a
packet. Kestrel's 14,800 multiply-adds then take 79 µs, and hashing 8 more. So 1.5 times left one
microsecond for everything else, and for a while we took the goal to be out of reach on this CPU.

## Register tiles

Nanoseconds for each multiply-add, 48 outputs by 200 inputs (`kernels-trials.patch`):

| Kernel | ns |
|---|---|
| 4 rows by 4 vectors, as first compiled | 8.0 |
| The same, with each strip's address hidden from the compiler | 6.1 |
| 2 by 8 | 6.2 |
| 4 by 4, factors packed first | 6.5 |
| 4 by 4, factors packed during the first strip | 6.1 |
| The same, 32 inputs at a time | 6.0 |
| 8 by 2, packed | 6.0 |
| One level of Strassen in registers (timed, never checked) | 5.9 |

The shape hardly matters. What mattered was that GCC kept four offsets in registers, ran out, and
spilled through vector registers, whose moves compete with the multiplies. With that mended and the
inverter in blocks we stood at 127 µs: level with the peer.

## Karatsuba on bit planes

GFNI multiplies by any 8 by 8 matrix of bits, and a field element uses little of that freedom. If
8 packets are sliced into bit planes, one instruction does an 8 by 8 block of a product over GF(2).
A product over GF(256) is 27 of those by Karatsuba's method, so 64 multiply-adds take 27
instructions. `src/field/sliced_product.h` has the steps.

| Outputs by inputs | Tiles, ns | Sliced, ns |
|---|---|---|
| 8 by 200 | 5.9 | 7.6, so not used |
| 16 by 200 | 5.9 | 5.0 |
| 48 by 48 | 6.3 | 4.1 |
| 48 by 200 | 6.0 | 3.4 |
| 250 by 250 | 5.9 | 3.1 |
| 400 by 1,600 | 7.2 | 3.2 |

| Step | Kestrel, dense, µs |
|---|---|
| Tiles | 127 |
| Sliced | 99 |
| Broadcasts folded into the multiply, short blocks padded, the inverter in batches | 93 |
| Lost columns picked 64 at a time, and only the needed repair packets looked up | 88 |

The multiplier alone would allow 2.25 ns. We guessed that the gap was memory, and were wrong. From
93.7 µs, prefetching the matrices gave 99.8, tiles of 5 and 16 blocks 95.3 and 97.5, parts of half
the size 96.6, and two lines at a time 93.2 (`kernels-two-lines.patch`). Slicing and the XORs that
share the multiplier's port are the likelier cause, but this machine has no counters to show it. A
decomposition with 24 products exists; we reckoned it at 3 µs and left it.

Clang 14 encodes this instruction's short displacement wrongly when it folds a broadcast into it.
The sanitizer build's tests caught that, and Clang builds now keep the load apart.

## Hashing

Once decoding is cheap, XXH3-128 over 500 kB is most of a phone's time. Microseconds for 500
scattered packets of 1,000 bytes, over 41 rounds (`kernels-trials.patch`):

| Way | Least | Median |
|---|---|---|
| Only reading the bytes | 4.3 | 5.8 |
| The library on contiguous bytes, for comparison | 9.5 | 12.6 |
| Copy together, then the library | 28.4 | 34.5 |
| The library, fed packet by packet | 18.5 | 26.5 |
| Our first loop, packet by packet | 16.9 | 23.0 |
| The same shape, with aligned keys and prefetching | 11.8 | 16.9 |
| Unrolled by XXH3's blocks, keys in registers | 9.6 | 16.1 |
| **The same, prefetching two packets ahead** | 8.3 | 13.7 |

That took repeated, sparse Kestrel from 21.8 to 14.7 µs. The price is that XXH3's long-input path is
written out in our code. Tests compare it with the library for 220 pairs of sizes on every kernel.

## AVX2 and portable

Kestrel, dense, in microseconds. Debian's ISA-L 2.30, held to AVX2, took 382 to 399.

| | AVX2 | Portable |
|---|---|---|
| Register tiles, 4 rows | 385 | 4,030 |
| Tiles of 3, 5 and 8 rows | 401, 392, 392 | |
| Tables of each input's 16 multiples | 404 | 869 |
| The same with offsets worked out first (`kernels-avx2-tables.patch`) | 381 | 922 |
| Tables, written for one cache line at a time | | **789** |

By counting instructions we expected tables to halve AVX2's time. They gained 3% within their own
run, so AVX2 kept its shuffles, level with ISA-L. Then a quiet AMD EPYC without GFNI put us at 0.92
of ISA-L 2.32 on this code, which made it the worst gap. Ending one spill and taking 24 inputs at a
time gave only 5%.

What worked was to use the tables on bit planes (`src/field/plane_tables.h`). Karatsuba's 27 binary
products need 27/32 of a table entry for each multiply-add, where tables of multiples need two.

| Outputs by inputs | Shuffles, ns | Tables of planes, ns |
|---|---|---|
| 16 by 200 | 22.7 | 22.9, so not used |
| 48 by 48 | 21.8 | 18.7 |
| 48 by 200 | 21.4 | 13.4 |
| 250 by 250 | 23.0 | 12.5 |
| 400 by 1,600 | 31.4 | 12.5 |

Kestrel went from 379 to 293 µs. The first version reached only 328 at best, because GCC spilled
while it filled the tables. The price is 215 kB of scratch memory in a thread that meets a large
product. We have not measured it on the EPYC.

## GF(2)

Without GFNI, a few rows at a time sort the inputs by their pattern of factors, so each input is
read once for up to six rows. On AVX2 the dense tight cell takes 91 µs over GF(2) and 301 over
GF(256). With GFNI that way was no faster than sliced GF(256), 69 µs against 71, so there binary
products are sliced too, at 8 instructions for 64 multiply-adds: 49 µs.

## The rules in detail, as of 0.6.0

### Kernels

The fastest kernel that the CPU has is chosen at start-up, and the verdict names it. All give the
same bytes and the same outcomes.

| Kernel | Needs | GF(256) products | GF(2) products |
|---|---|---|---|
| `gfni` | GFNI, and AVX-512 BW, DQ and VBMI2 | Karatsuba's method on bit planes; register tiles for small ones | Bit planes |
| `avx2` | AVX2 | Karatsuba's method on bit planes, with tables of sums; byte shuffles for small ones | XOR of inputs sorted by pattern |
| `portable` | Nothing | Tables of each input's multiples | XOR of inputs sorted by pattern |

`LAYERCAST_KERNEL` forces one. A name that is unknown, or that the CPU lacks, is refused with exit
status 2.

```sh
LAYERCAST_KERNEL=avx2 layercast simulate examples/tight-cell.toml --out out/avx2
```

[Performance](../../docs/figures.md) has the measured speeds, and [the journal](../README.md) the
rival codes.
