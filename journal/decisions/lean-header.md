# A header of 16 bytes

**Not in use yet.** The header and the trailer can be written and read, and have tests and a fuzzer. No packet has them. The figures below
are calculated.

## The problem

A packet carries 64 bytes of header and 64 of signature. At MCS 4 only 297 of a subframe's 453 bytes are video. Kestrel Arena needs
8,924 kbit/s on the wire.

## Where each field goes

| Field | Bits today | Goes to |
|---|---|---|
| Segment | 32 | The header, 32. The library lets a sender use nearly all of them. |
| Empty layers | 16 | The header, 16 |
| Layer, code and its shape, kind and number of the row | 51 | The header, 42, and 14 more for K. The scenario's limits fit. |
| Slot | 24 | The header, as a phase of 10 bits. A live receiver needs it only to find a deadline. |
| The plan's digest | 64 | 14 bits in the header, and all in the trailer |
| Length and checksum | 160 | The trailer |
| Version, run, seed, number of layers | 108 | The announcement, and what is signed |
| Mode, bytes of payload | 24 | Nowhere. A radio knows its bearer, and a datagram its length. |
| The header's check | 24 | Nowhere on air |

The trailer has 28 bytes, so a layer of 28 packets or more pays one byte in each. Kestrel Arena then has 81 bytes a packet for 128. A plan
with 74 gave 8,534 kbit/s, which scales to 8,588.

## Options

- **10 bytes,** with the empty layers in the trailer. A phone that has decoded the base would know them just as well. But an empty base,
  or an empty stream, would need packets of its own and a decode, where any one header is enough today. That changes outcomes and the
  planner's odds, to save 0.5% of Kestrel's rate.
- **A header that grows by two bytes where a layer is empty.** A carrier must be sized for the longer one anyway.
- **The whole slot** would leave 6 bits for the plan.

## What using it takes

1. **The hash must pass over the shares.** They lie in a packet's last line, and a batch's phones read the same strips, so nobody may
   clear them. Mask that line in the hash's loop. Decoding them as a strip of their own would add a sixteenth to the XOR rows' work.
2. **The length must leave the mask.** A phone learns it only by decoding, and shares no recovered byte, so each would run ChaCha20 for each
   layer. Make it one more coefficient of the polynomial.
3. **A label in the ring.** Payloads start on a cache line, so 48 bytes are free before each header. The feed can put the run, the mode,
   the length, the whole digest and a check there. Hosts need the digest for `plans_heard`, the checker finds packets in a ring by their
   run, and a half-overwritten slot must be seen. The phones' decoding must read nothing there that a radio would not know.
4. **The announcement** gains the version, the seed and the number of layers, and a signature must cover them. The seed cannot come from the
   public key, or the library and `simulate` would send different rows.
5. **A carrier's payload** must leave room for the share, which is 28 bytes at K = 1. Either reserve that, or let the payload depend on K.
6. **Flipped bits** can fall into a share that holds no trailer byte, where they do no harm. That changes a few outcomes under `corrupt`.
7. The 64-byte header moves to `stored/`, the checker is ported, and a planted bug swaps two layers.
