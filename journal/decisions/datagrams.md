# The stream: TCP, or datagrams with repairs

## The problem

With a round trip of 40 ms and 1% loss between one-core machines, the feed collapsed and nearly half
of all outcomes were lost to it. [feed.md](feed.md) tells how three changes to the tree failed to cure
that. All three kept TCP. The relays' cores were full, nearly all of it kernel and tunnel, and each
link's rate stood barely above the stream, so a backlog never drained.

The stream has a fixed rate and a deadline. It gains nothing from an estimate of the link, from an
acknowledgement for every other packet, or from arriving in order.

## Options

1. **TCP with BBR**, as released.
2. **SRT**, the broadcasters' library for this very job. It has encryption, retransmission and an
   optional XOR repair filter.
3. **Our own datagrams.** Each bundle is one burst of UDP datagrams with Reed-Solomon repairs from
   ISA-L, sealed by OpenSSL under keys from the link's own handshake. Nothing is acknowledged or sent
   again. The feed could already fetch a hole, and that covers what the repairs miss.

We did not try QUIC's datagrams, since they are subject to its congestion control and acknowledged.

### SRT

One process sends 53 kB every 20 ms to 8 listeners on loopback, encrypted. Share of one core of a busy
Emerald Rapids Xeon, three runs of 10 s. Every listener got every byte.

| | Sender | A listener |
|---|---|---|
| SRT 1.5.1 | 44, 46, 52% | 6.1, 5.9, 7.5% |
| SRT with one repair in ten | 53, 48, 56% | 6.9, 6.4, 7.4% |
| Our datagrams | 4.1, 4.1, 4.0% | 0.6, 0.6, 0.6% |

SRT paces packets one at a time from its own threads. Half a core is a relay's whole allowance, before
any tunnel, so we did not take it to real machines. We measured this after building our own.

### TCP against datagrams

One cluster of 100 one-core machines with 1,500-byte packets: 91 hosts of 40 one-phone receivers, 35
segments, 127,400 outcomes. On the lossy network the nodes started under the loss. Each row is one run.
The delay is by the host's upper bound on the time, which on the lossy network is itself up to 80 ms
ahead. The core is the mean of the first tier, tunnel included.

| Network | Stream | Lost to the feed | Delay in ms: median, 99%, 99.9% | Core | Sent by a relay |
|---|---|---|---|---|---|
| 40 ms, 1% | TCP | 52,210 | 304, 1,776, 1,936 | 68%, and 22% stolen | |
| | Datagrams, a call each | 0 | 140, 188, 190 | 36% (five of the eight) | 852 MB |
| | Datagrams, in batches | 0 | 138, 186, 188 | 26% | 852 MB |
| Clean | TCP | 0 | 22, 36, 42 | 31% | 748 MB |
| | Datagrams, a call each | 0 | 22, 35, 39 | 33% | 789 MB |
| | Datagrams, in batches | 0 | 19, 30, 35 | 23% | 790 MB |
| 40 ms, 5%, with 2% reordered and 1% doubled | Datagrams, in batches | 0 | 138, 184, 284 | 31% | |

The bytes leave out TCP's and UDP's own headers. The last row had Debian's usual socket buffers of
212,992 bytes; the machines' own limit was 4 MB.

I had expected datagrams to cost more on a clean network, and had designed a link that stays on TCP
until it sees loss. With `UDP_SEGMENT` batches they cost less, so that third state was never built.
Every link between machines uses them, and the path that matters on a bad day is the one that runs
every day.

## Smaller choices

**Fetches.** At first only the stream used datagrams. A host that switched then caught up over a TCP
link that had never carried more than heartbeats, and started slowly. Now a bundle goes to a child as
datagrams once, whether streamed or fetched, and by TCP if it is wanted again. On the lossy network:

| Fetches by | Five relays frozen for good: 99.9% and longest delay on other hosts | Crashes, cuts, then the whole first tier cut off: outcomes lost |
|---|---|---|
| TCP | 404, 784 ms | 7 of 273,000 |
| Datagrams | 336, 672 ms; with small buffers 352, 760 ms | 0 |

That is less than I expected, and rests on single runs. In the second trial the other hosts' longest
delay was even worse, 1,008 against 888 ms. Most of a failover is noticing it, and when the whole first
tier is gone, three round trips of handshake with a spare.

**Size.** Datagrams were first as large as TCP's segments. With 9,000-byte frames a small bundle was two
shards and a repair, and the checker's lab counted 57% more bytes than TCP on a clean link. They now fit
1,500 bytes everywhere, so traffic does not depend on the network.

**No new address or key.** The UDP socket takes the two addresses and ports of its TCP connection, and
its keys come from that connection's TLS exporter. So there is nothing to negotiate, and a node or tap
that knows nothing of datagrams simply never answers a receipt and is served by TCP. Behind a NAT that
changes ports it is served by TCP too.

**No congestion control**, but a breaker. More repairs make a full link fuller, so a link that is too
small soon passes 20% loss, and goes back to TCP for 30 s. It takes three bad receipts in a row, because
a paused child or a short cut gives one.

## The price

About 750 lines in `src/net`, 5% more bytes on a clean network and 14% at 1% loss, and a UDP port to
open. Heartbeats and requests still stall behind a lost TCP packet. `datagrams-rivals.patch` has the
losers.

## The rules in detail, as of 0.6.0

### Datagrams

Between machines, a bundle travels as one burst of UDP datagrams with Reed-Solomon repairs, so a lost
packet delays nothing. The repairs end with the hop: each host passes on the very bundle that the tower
made, and works out its repairs once for all children. Everything else stays on the link's TCP
connection.

| | |
|---|---|
| Addresses | Those of the TCP connection, with the same ports |
| Size | One TCP segment, and at most 1,452 bytes |
| Secrecy | AES-128-GCM, with keys from the connection's handshake. Forged and repeated datagrams are dropped. |
| Repairs | Enough to lose one bundle in 10,000 at the loss that the child reports twice a second. For 38 datagrams, a bundle of Kestrel Arena at 2,500 slots, that is 1 on a clean link, 4 at 1% and 9 at 5%. |
| A lost bundle | Is fetched like any hole. A parent sends a child each bundle as datagrams once, and by TCP after that. |

A link streams by TCP whenever datagrams will not do, with no setting:

- Both ends have the same address, or the bundle would take more than 200 datagrams.
- The child has confirmed no datagram for 1.5 s, as behind a firewall or a NAT. Its first confirmation
  brings them back.
- More than a fifth of them were lost for 1.5 s. Datagrams have no congestion control, so they then rest
  for 30 s.

TCP alone is enough on a clean network. With delay and loss it fills a one-core relay, whose receivers
then miss deadlines, and the feed can fall behind.
