# A header of 16 bytes

A packet has 16 bytes of header where it had 64. A layer's checksum and length travel in its coded bytes, which mostly costs one byte
more. [The manual](../../docs/internals/coding.md#a-packet) has the layout.

## The problem

A packet carried 64 bytes of header and 64 of signature. At MCS 4 only 297 of a subframe's 453 bytes were video, and Kestrel Arena needed
8,924 kbit/s on the wire. FLUTE's header has 16 bytes. A study of where air time goes found 7 to 25% in the packet's format, and only
1 to 3% in better codes, so we built no new code.

## Where each field went

| Field | Bits before | Now |
|---|---|---|
| Segment | 32 | The header, 32. The library lets a sender use nearly all of them. |
| Empty layers, and the number of layers | 20 | The header, 16 |
| Layer, code and its shape, kind and number of the row | 51 | The header, 42, and 14 more for K. The scenario's limits fit. |
| Slot | 24 | The header, as a phase of 10 bits. A live receiver needs it only to find a deadline. |
| The plan's digest | 64 | The header, as a tag of 14 bits |
| Length and checksum | 160 | The trailer |
| Version, run, seed | 104 | The announcement. Each signature covers them. |
| Mode, bytes of payload | 24 | Nowhere. A radio knows its bearer, and a datagram its length. |
| The header's check | 24 | Nowhere on air |

Each source packet has an equal share of the trailer behind its video, so no scenario's K changes, and neither does any plan.

## What it gains, by itself

| Kestrel Arena at 965 slots | Bytes for 1,000 of video | kbit/s, with UDP and IPv4 |
|---|---|---|
| Before | 1,156 | 8,924 |
| Now | 1,109 | 8,562 |
| With [signed layers](layer-signatures.md) | 1,046 | 8,077 |

The last two are the library's real datagrams over 30 segments. The aim was 8,600. The smallest budgets of all twelve examples stayed
the same to the slot, with a carrier's payloads held as they were.

**A phone costs the same,** unless `packet_bytes` is a multiple of 64 or, for a small layer, just below one. The share then begins one line
more. These are CPU microseconds for one more phone and segment, in three alternating runs on a busy machine:

| Work | Before | After |
|---|---|---|
| Kestrel Arena | 19.8, 19.7, 18.4 | 19.5, 19.3, 19.3 |
| A tight cell | 21.1, 21.4, 21.0 | 21.5, 20.9, 20.6 |
| The measured venue | 3.4, 3.5, 3.5 | 3.7, 3.0, 3.8 |
| Kestrel Arena with 1,024 bytes: seconds for 240,000 outcomes, planning included | 5.14, 5.06, 5.06 | 5.37, 5.50, 5.42 |

So 17 lines for 16 cost 7%. We did not count the 56 other bytes of such a line as video, since that would change the scenario's K.

## What a transport block keeps free

A block must hold the datagram of any layer, and one of a single packet has the whole trailer in it. So a block keeps 100 bytes free, where
a large layer uses 81, or 18 with signed layers. In a packet of 1,400 bytes that wastes 1.4%, or 6%.

| Option | Why not |
|---|---|
| Size the payload by the scenario's smallest layer | Advice that lowers the bitrate would change the payload, and so be wrong. The library would have to pad smaller layers. |
| Give every layer at least 8 packets | A small layer can lose more by that than all gain. |
| Let a layer's bytes of video depend on its K | It is exact, and the one to build. K is the least for which K packets, each less its shares, hold the layer. The planner turns bytes into K in `problem.cpp` and `split.cpp`, and the cap and the tally do too. A stored plan would need each layer's own payload, so the checker changes with it. |

## The hash and the trailer

The checksum lies among the bytes that it covers, in each packet's last line. The phones of a batch read the same strips.

| Option | Why not |
|---|---|
| Mask the last line in the hash's loop | Five loops would change. Flips in the masked bytes would do no harm, which changes outcomes under `corrupt`. The length would need a coefficient of its own. |
| Decode the shares as a strip of their own | A sixteenth more XOR work |
| Solve for a trailer that makes the hash a constant | One byte in each of 16 packets reaches only 71 bits of one column's sum, and the system may be singular. |
| **Take the 16 bytes out, hash, and put them back** | Chosen |

We had planned the first, believing that nobody may write to a shared strip. But a strip is one thread's copy, and its phones take turns.
So the hash's loops and their proof stay as they were, the length and the padding are hashed like video, and every flip in a packet that
a phone uses still fails it. The pinned outcomes under corruption did not move. [Later](phone-cycles.md) two phones came to use a strip at once,
and the hash now corrects for those bytes instead.

## A second plan

The first design had the plan's whole digest in the trailer. The digest covers the checksums, so the hash could not have covered it, and
every block of a carrier would have kept 8 more bytes free. We left it out.

- **Hosts** see the whole digest in the label, and report every plan that they heard, as before.
- **A receiver** sees a second plan by its tag, and misses one in 16,384. If the two plans have the same bytes, their packets are rows
  of the same sources, and mixing them does no harm. If the bytes differ, a mixed layer fails its checksum. What is left is that one
  layer may come from each, if a sender encodes a segment twice against the library's rules and the tags agree.

## The label

In the feed and the ring, a payload starts on a cache line, so 48 bytes lie free before each header. They hold what a real receiver has
from its announcement and its radio, and for hosts the slot and the digest. A check over the line shows a slot that is half overwritten.
Sending only the bare packets would save the feed 4%, but a host would then have to write labels, and to learn each plan by another way.
A test spoils the slot and the digest of every label, and phones decode as before.

## Other choices

- **10 bytes,** with the empty layers in the trailer. A phone that has decoded the base would know them just as well. But an empty base,
  or an empty stream, would need packets of its own and a decode, where any one header is enough. That changes outcomes and the
  planner's odds, to save 0.5% of Kestrel's rate.
- **The number of layers stayed on air,** at no cost. K tells whether a packet's own layer is empty, so that bit gave way to a 1 that ends
  the list. A receiver of one stream still needs no layout.
- **The seed is announced.** Drawing it from the public key would have spared programs a new field. But the library would then send other
  rows than `simulate`, and a cluster's packets could not be passed on. It defaults to the scenario's default, so a program that
  publishes only the key and the window works as long as it sets no seed.
- **The phase rounds down,** to the first slot that it may stand for. The first draft rounded up, which would have let a receiver take a
  deadline to be sooner than it is.
- **No header names its run.** A stranger's packet used to be rejected by its run, and now costs a signature check. An attacker could
  always force that.
- **Repeats are not on air.** The first draft refused a random code that sends its sources twice, which the planner does choose. No
  decoder reads that flag.
- **The model of a phone's work still counts the lines of `packet_bytes`.** Where that is a multiple of 64, the share begins one line more.
  Sizing times real phones, so only the planner's choice between codes sees the difference, and both codes pay it.
