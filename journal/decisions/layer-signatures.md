# Signing only each layer

`coding.sign = "layer"` gives a layer's packets one signature between them. It is off by default.

## The problem

With a header of 16 bytes, the signature is four fifths of what a packet adds to its video. NORM and FLUTE sign nothing by default, so on
a closed network we paid 6% for a guarantee that nobody needed.

## The options

A study reasoned these out, with CPU times summed from measured primitives, for a header of 10 bytes.

| | Each packet | TESLA, and each layer | Each layer |
|---|---|---|---|
| Bytes for each packet | 74 | 34 | 10 |
| Kestrel Arena, kbit/s | 8,534 | 8,224 | 8,038 |
| True bytes or nothing | Kept | Kept | Kept |
| As soon as possible | Kept | Lost under attack | Lost under attack |
| A forgery changes only a count | Kept | A flood can crowd out true packets | One spoils a layer |
| Bounded memory | Kept | By a cap | By a cap |
| Joining at any time | Kept | Needs a clock good to 100 ms | Kept |
| Checking a Kestrel segment | 25 ms | 1.3 ms | 0.7 ms |

TESLA keeps its promise under attack only with 100 ms less of spread. That takes Kestrel from 965 slots to 991, and cancels its lead at a
full MTU. A signed list of the packets' hashes needs as much redundancy as the layer, and saves little. So there are two settings.

## What it gains

Kestrel Arena at 965 slots, through the library, in three runs of 30 segments with 5% loss:

| | Each packet | Each layer |
|---|---|---|
| kbit/s, with UDP and IPv4 | 8,562 | 8,077 |
| Encoding a segment, ms | 25.3 to 28.6 | 1.8 to 2.0 |
| Decoding a segment, ms | 28.4 to 32.0 | 1.4 to 1.5 |

It saves no slots where a mode is a transport block, which [keeps room for the smallest layer](lean-header.md#what-a-transport-block-keeps-free).

## The design

- **The signature is coded with the layer,** in shares behind the trailer's. It arrives exactly when the layer does, so the planner's odds
  stay true. Packets of its own would have needed slots and odds of their own.
- **A datagram starts with the same packet either way.** The checksum does not cover the signature, so plans and simulated outcomes do not
  depend on the switch.
- **It covers the segment's shape.** A header says which layers are empty, and a decoder gives those as true layers. Unsigned, that would
  let a stranger blank a layer. So an empty layer now waits for any signed layer of its stream. We considered signing each packet of a
  segment that has an empty layer. An idle camera would then have cost the whole gain, and a packet's size would have depended on other layers.
- **Only a signature moves the window.** One stray datagram with a high number would otherwise make every true packet late, for good. About
  one random datagram in ten parses as a header. Segments ahead of the window are held, at most a window's worth, and the oldest goes first.
  `receive` likewise trusts a header's time only within a window of a layer that it verified.
- **A spoiled layer is not tried again.** Nothing tells which packet was false.
- **A cluster's packets are always signed one by one** when `send` passes them on, since it has no layers to sign.
