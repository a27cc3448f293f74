# Decoding while the block is on air

## The problem

A spread of three quarters of the deadline leaves 250 ms between a block's last slot and its
deadline. A million phones on 32 cores are 31,250 to a core, and at Kestrel Arena's smallest budget
that is about 600 ms of work. With one pass at the block's end, 250,000 phones on 8 cores missed 67%
of their outcomes. Other jobs shared those cores; arithmetic gives about 56% without them.

So most of the work has to happen earlier, and no outcome may depend on when. A phone decodes a
layer early only if no later slot could change which packets it uses. That also holds with
`corrupt`, where another choice of packets would be another outcome.

## Where a phone's progress lives

In the result table, as the layers verified so far with the cause `missed`. It needed no new state:
that entry is the truth if the deadline comes first, and a restarted receiver goes on from it. With
a deadline of 6 s and a spread of 4.5 s, a receiver killed in mid-run made its phones absent from one
segment, and every layer and cause equalled `simulate`.

The feed now runs ahead of the air, so a slot is never late, only there or missing for good. The
receiver's waiting for late slots, and its replaying when they came, went with that.

## How often to look

One receiver of 30,000 Kestrel phones on one Zen 5 core, with 1,030 slots over 1.75 s, layers in
6 to 10 groups, and the ring fed by hand. "Left" is the work of the pass on the complete block.
A core's capacity is the least, over all looks, of the time to the deadline over the work from
that look on.

| Looks | Spacing | µs a phone | Left | Phones a core |
|---|---|---|---|---|
| 1 | | 18.2 | 18.2 | 14,000 |
| 4 | Even | 18.4 | 12.0 | 21,000 |
| 8 | Even | 19.1 | 8.4 | 30,000 |
| 16 | Even | 19.7 | 6.1 | 41,000 |
| 8 | Time left falls as the power 1.5 | 19.0 | 5.5 | 38,000 |
| **12** | **The same** | **19.4** | **4.7** | **43,000** |
| 8 | As the square | 19.1 | 4.3 | 39,000 |

Squares leave least for the end, but their looks are too far apart where most of the work comes. The
price of the uneven spacing is latency where the plan is roomy: phones then finish early in the
block, where looks are far apart.

We had feared that a phone with one short group, which must wait for the block's end, would hold up
its higher layers and so most of the work. We were about to let layers be decoded out of order.
The measurement showed a third of the work left with even looks, so they still go in order.

## Making a look that gains nothing cheap

Most looks are such. At first 16 looks cost 24.8 µs a phone against 20.4 for one, because a phone
collected its packets before it found that it had to wait. It now counts them under each group's
mask first, and the same looks add 1.7 µs.

Drawing the channel again would add 0.3 µs to every look, and over 1 µs with short bursts. So a
receiver keeps each phone's reception while the block is on air. With modes it cannot, since what a
phone hears in a slot depends on that slot's header, and it draws again.

Each look also wakes the process and reads the headers, whatever the number of phones. So the looks
grow as the root of that number, and below 16 phones there is only the one. A receiver of one phone
still wakes 1.0 times a second, for 124 µs, and one of 1,000 phones 12 times.

## In real time

Kestrel Arena for 20 segments on 8 cores, one run each, while other work kept the machine's load
between 45 and 65 on 32 cores. Latency is from the last slot that a phone needed to its verified
decode, in ms.

| Phones | Budget | Fault | Median | 99% | 99.9% | Missed | µs an outcome |
|---|---|---|---|---|---|---|---|
| 250,000 | 1,030 | | 88 | 192 | 232 | 0 | 19.8 |
| 250,000 | 1,030 | One of two hosts restarted at 10.7 s | 93 | 236 | 304 | 8,835 | 19.2 |
| 250,000 | 2,500 | | 170 | 400 | 436 | 0 | 17.3 |
| 40,000 | 1,030 | | 51 | 132 | 144 | 0 | 25.3 |
| 320, a process each | 1,030 | | 364 | 760 | 984 | 0 | |

In the first row the slowest thousandth of decodes ended within 64 ms of the deadline, so there is
little slack. An earlier run of it, with the load rising past 70, missed 7% of its outcomes. In the
second row other jobs took a fifth as much CPU again from the same cores, so we cannot say how many
of its misses were the restart's. Nearly all latency is the wait for the next look, and then for the
phones ahead in the pass. `simulate` took 18.1 µs an outcome at 1,030 slots, of which the channel
was 2%.

## A million phones at the smallest budget

With the planner's groups at 1,029 slots, on Zen 4 cores that other work touched now and then:

| Phones | Cores | Looks | Segments | Missed | µs an outcome | Median latency, ms |
|---|---|---|---|---|---|---|
| 187,500 | 6 | 12 | 15 | 0 | 21.0 | 90 |
| 875,000 | 28 | 12 | 30 | 1,001 | 20.1 | 90 |
| 940,000 | 28 | 12 | 12 | 0, then 3,621 | 19.9, 21.3 | 93, 101 |
| 940,000 | 28 | 20 | 12 | 2,389, then 70 | 22.9, 22.1 | 65, 64 |
| 1,000,000 | 30 | 12 | 30 | 1.5%, 0.9%, 0.8% | 23.0, 22.6, 22.6 | 112, 110, 110 |
| 1,000,000 | 30, shared with fuzzers and builds | 12 | 30 | 7%: `broken` | 18.1 | 108 |

We hoped that more looks would buy slack. They shorten the latency and cost a tenth more CPU, but the
last percent of decodes still ends about 920 ms into the deadline: that work needs the last slots,
however often one looks. So 12 stays. We have not tried ending the top layers a little before the block
does, which would cost some budget.

## A receiver of one phone

The timeline and the channel's tables added about 75 kB to each receiver, and with the plain codes the
peak passed 1 MB by a few pages. Freeing the index's own lists after use did not cure it, because the
peak comes while they are in use: the last segment's decoding scratch is still held then. Giving that
back from 560 kB on, and not from 700, brought the worst peak to 889 kB. With the planner's code it
is 582 kB.

## The rules in detail, as of 0.6.0

### Decoding early

Which K packets a phone uses depends only on the block's losses. So it may decode a layer once no
slot still to come can change that choice, whether it will hear that slot or not. Its outcome never
depends on when it looked.

| Code | The choice is fixed |
|---|---|
| Any, with no source packet lost | Once all are heard |
| XOR rows | After the last source packet, at the first XOR row with which the phone can peel. If it needs elimination or dense rows, at the layer's last packet |
| Dense, GF(256) or GF(2) | Once the rank is full |
| Sparse | At the layer's last packet |

[Receivers](cohorts.md#cohorts) play whole blocks. [The library](../../docs/library.md) does not wait: it
gives a layer with the packet that makes its rank full.
