# Which code makes decoding cheap

## The problem

A dense systematic code costs a phone e K multiply-adds for e lost packets: about 14,800 a segment
in Kestrel Arena and 11,500 in the tight cell. Our core does one in 5.35 ns at best the plain way,
so that is 79 and 62 µs before any hashing. The goals were about 27 and 57 µs in all. No kernel
gets Kestrel there; the code has to change, and without raising the smallest budget or losing more
than 0.25% of the bitrate.

## Method

Each rival ran with real decoders in `phone_bench`, evenly interleaved, on one core of an Emerald
Rapids Xeon that was busy with other work. `codes-rivals.patch` has the rivals, chosen by
`LAYERCAST_TRIAL`. Work and bitrate come from 100 segments of the same 400 phones, so rows can be
compared with each other but not with the whole crowd's bitrate. Times are the least of four runs,
and a few still caught a busy moment.

For the budget we did not search each rival's minimum. We put every phone at its group's worst loss
and counted how often it missed its target, in 10,000 tries a group. The column has the worst
group's rate. A code that fails more often than the dense one there would need more slots.

## Tight cell

The allocation is 96, 160, 190 and 354 packets. Failures were counted at 95, 160, 191 and 307, the
smallest allocation for an ideal code. The densities by layer are A = 0.39, 0.3, 0.3, 0.2;
B = 0.3, 0.2, 0.2, 0.13; and C = 0.2, 0.12, 0.12, 0.07.

| Repair rows | Multiply-adds | µs | kbit/s | Worst failure |
|---|---|---|---|---|
| Dense | 11,511 | 71.0 | 3,737.4 | 0.59% |
| Dense, with no source packets | 80,461 | 432.4 | 3,737.4 | 0.59% |
| Independent sparse, A | 3,017 | 59.1 | 3,737.3 | 0.59% |
| **Independent sparse, B** | 1,938 | 44.2 | 3,734.9 | 2.62% |
| Independent sparse, C | 929 | 27.0 | 3,485.4 | 49% |
| Bands as wide as A | 2,808 | 65.0 | 3,519.7 | 14% |
| Bands as wide as B | 1,484 | 52.7 | 3,099.5 | 46% |
| Four rows share a support, B | 898 | 22.3 | 1,746.6 | 96% |
| Four rows share a support, 0.7, 0.55, 0.55, 0.4 | 6,383 | 67.0 | 3,737.3 | 2.08% |
| Binary | 11,356 | 49.3 | 3,714.0 | 1.00% |
| Binary, every eighth row dense GF(256) | 11,512 | 72.8 | 3,737.3 | 0.61% |
| Sparse B, every eighth row dense | 2,356 | 50.3 | 3,737.3 | 0.60% |
| Sparse C, every eighth row dense | 1,333 | 37.2 | 3,733.0 | 1.17% |

Sparse B fails its worst phone in layer 4 only at the smallest allocation, where that layer has 57
repair packets. At the scenario's budget it has 104. The planner thins a layer only as far as its
budget allows, so the smallest budget stays that of the dense code.

## Kestrel Arena

The allocation is 432, 414, 570 and 1,084 packets, for the failures too. "Repeated" is 2, 2, 3 and
3 copies, and D is the densities 0.3, 0.15, 0.15, 0.08.

| Code | Multiply-adds | µs | kbit/s | Worst failure |
|---|---|---|---|---|
| Dense | 14,756 | 86.1 | 3,991.1 | 0.47% |
| Sparse 0.15, 0.1, 0.08, 0.04 | 1,003 | 55.2 | 3,988.8 | 0.51% |
| Repeated, dense | 892 | 22.4 | 3,985.8 | 0.48% |
| **Repeated, sparse D** | 121 | 14.0 | 3,983.6 | 0.51% |
| 3, 3, 4 and 4 copies, sparse D | 19 | 11.6 | 3,958.7 | 0.81% |
| Repeated, bands as wide as D | 117 | 14.6 | 3,949.0 | 1.17% |
| Repeated, shared supports 0.7, 0.45, 0.45, 0.3 | 490 | 18.5 | 3,984.4 | 0.49% |
| Repeated, binary | 888 | 14.8 | 3,985.3 | 0.49% |
| Repeated, binary with every eighth row dense | 892 | 15.8 | 3,985.8 | 0.48% |
| Repeated, sparse 0.15, 0.1, 0.08, 0.04 with every eighth row dense | 75 | 18.0 | 3,983.5 | 0.51% |

## Choice

Copies, and independent sparse rows. They meet both goals, and a proven bound on their failure
exists (Khan and Chatzigeorgiou's), which needs only the numbers of lost source packets and heard
repair packets. We chose on that ground first, so that the planner could start, and measured the
other rivals half an hour later.

- Sharing a support keeps the register tiles, and we expected it to win the tight cell. But four
  rows then cover a lost packet no better than one, so the density must triple.
- Bands fail far more often than scattered entries of the same weight. Our reading is that a fade
  takes neighbouring source packets, and few bands reach any one stretch.
- Binary rows alone lose 0.6% of the tight cell's bitrate. Dense rows among them mend that, but the
  inverse is then over GF(256), and the product splits in two.
- Sparse rows with a few dense ones are the real runner-up: 37 µs against 44 in the tight cell, and
  safer at equal density. They need a bound of their own, and a planner that tracks three counts for
  each layer where it now tracks two. That is the next thing to build if the tight cell matters more.
- Multiply-adds mislead. In Kestrel, sparse rows alone do about as many as copies alone, and take
  over twice as long, since the phone sorts through 2,000 repair rows and reads each term from the
  second-level cache. So the planner minimises `decode_ns`, not the count.

## The order of a layer's packets

Copies go in equal rounds, each of source packets and then repair. That puts the copies of a packet
as far apart as possible, and with one copy it is the usual systematic order. We did not measure
other orders. This one has a cost that we saw only later: with one copy the source packets fill the
first quarter of Kestrel's segment, one fade often takes over half of a layer, and inverting so
large a matrix took a fifth of a dense decode until the inverter worked in batches.
