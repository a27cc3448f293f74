# Starting a segment while it is being filmed

**This is not in the product.** 8b45eaae took it out, since it is a feature and 0.8.0 was to be finished with fixes only. Reverting that commit brings it back.
It also moved the trailer to the last source packets, so it will need a new version of the header.

`video.chunk_ms` says that the encoder hands a segment over in chunks. It is off by default.

## The problem

A third of the delay from camera to screen carried none of a segment's packets, and air time under fades falls with the time that a block covers.
A live stream that was due 2 s after its first byte had only one second on air, and needed more than plain NORM. A prototype with an even order
needed 875 slots for Kestrel Arena's 965, and 979 for the long fades' 1,098.

## The design

It adds three ideas, and the cluster knows none of them.

1. **Early slots.** A segment's frame is now the time of its filming. It has a few slots there, evenly from the first chunk on, and the rest of its
   block comes a frame later. To towers, hosts and the verdict that is only a longer spread and deadline.
2. **Room.** A plan comes before its segment, so each layer has one size for the whole run. Chunks carry their lengths, and zeros fill the gaps.
   The planner sees a run of one size, and the plan records no checksum.
3. **Supply.** In an early slot a layer may send only its next source packet, once the filming has reached it, less [a reserve](../bugs/Z2001-no-slack-after-the-last-chunk.md). A slot that no layer can fill stays idle.

The systematic code sends its sources first anyway, and its odds are those of its rank in the slots that it really has. So no law, certificate,
header or decoder changed, each layer is still one block, and a phone keeps nothing between segments.

| A segment that turns out | In a rehearsal | In the library | In `send` |
|---|---|---|---|
| Smaller, or late with its bytes | Zeros, which the receiver drops | The same | The same |
| Larger | Cannot be: the room is the run's peak, or the cap cuts each layer to its own | `BudgetTooSmall`, or that layer is lost | The lowest rendition loses its last pictures, [then sound](../bugs/Z2400-stall-loses-the-lowest-rendition.md), and a higher one is left out |

## What it gains

| Smallest budget | Whole | Chunks of 100 ms |
|---|---|---|
| Kestrel Arena | 965 | 885 |
| The long fades | 1,098 | 982 |
| The tight cell | 716 | 708 |
| The measured venue, a trace | 336 | 305 |
| The LTE stadium | 180 | 165 |
| Wi-Fi | 286 | 275 |
| NR MBS, and 5G Broadcast | 87 and 200 | The same |
| The full match, uncapped | 1,159, shedding peaks | 3,026 |

Kestrel Arena needs 881, 880, 885, 896 and 916 slots with chunks of 20, 40, 100, 250 and 500 ms. The lengths cost it two source packets. With the key off,
`plan --json` was the same to the byte for seven examples.

Real decoders, with every phone in its group's worst seat, at those two budgets. Each interval of 95% takes in the 99.5% that is planned for.

| Group | Outcomes | On target |
|---|---|---|
| Pitch-side, and again with seed 2 | 300,000 and 1,200,000 | 99.473% and 99.506% |
| Lower bowl, upper tier, concourse | 300,000 each | 99.496%, 99.518%, 99.518% |
| The long fades | 300,000 | 99.516% |

A rehearsal of Kestrel Arena in 885 slots, with 8,000 phones, a tower down for 6 s and a host for 3 s, was `kept` with no missed deadline. It ran once.

Through `send` and `receive`, a live stream on the harsh link took 2,926 kbit/s, where NORM took 3,909: [the table](../measurements/norm.md).

## What it costs

**Dense rows.** The shuffled code's law needs the packets that a phone hears to be a uniformly random set, and the first ones now keep their order.
No thinning restores that without giving up the gain. So a layer with an early packet is dense. By `crowd_bench` on a busy machine, a Kestrel phone takes 75 µs in
894 slots, where it takes 21 in 970 whole, or 71 there with dense rows. With slots to spare the planner drops the early start first, and the fast code is back.

A proof would condition on the a of the m early packets that are lost. The other lost sources are then hypergeometric among the N - m shuffled packets, and
w and P would follow from K - m and N - m. It needs a survey over two more dimensions, and was not made while the rows themselves were being redesigned.

**Peaks.** Every segment takes the room of each layer's largest, so uncapped video is far dearer in chunks. With `capped`, the full match needs 992 slots.

**Faults** meet more blocks, since three are on air at once: that host was absent from six segments. A restarted receiver still resumes within 2 segments, by the checker's schedule `early_start`.

## Options

Each is by itself, from 890 and 984 slots. [The patch](../patches/early-start-variants.patch) has them.

| Change | Kestrel | Long fades | |
|---|---|---|---|
| Fit the block's two ends apart, and not as mirror images | 885 | 982 | Taken |
| 30 or 60 more slots right after the first chunk | 888, 888 | 980, 984 | One more number to choose, for 0.3% |
| As many early slots as all layers can fill, up to the even share | 891 | 984 | A layer with much FEC has too few sources, and the others crowd in |
| A tenth more or fewer than the even share | 889, 889 | 989, 982 | |
| Keep the edge where the later slots begin | 890 | 986 | It is now in the block's middle |
| With the first, let the checksum's packets go early | 874 | 978 | Unsound. It prices that wait. |

Not built:

- **Repair packets over the bytes so far** would fill any number of early slots, but need a new law in every evaluator.
- **A checksum that is fixed beforehand,** by solving for 16 spare bytes at the layer's end, would win the last row's 1.2%. Its proof takes the bytes as independent of the key.
- **Padding left to the library's user** needs no lengths, but puts zeros in the middle of their data.

## Wrong guesses

| Guess | What is true |
|---|---|
| A source packet holds only its own video | The first 20 held the checksum, and the first 64 a layer's signature. Both now fill the shares from the last packet back. Every header also had a tag of a plan that recorded the checksums. |
| The checksum's wait is why the small layers of NR gain nothing | Without it, that example still needs 87 slots. Its promised layer has [one repair packet](../checks/early-start.md#why-nr-and-5g-broadcast-gain-nothing), so there is nothing to save. |
| A layer's pace is that of its poorest chunk | Rounding gave the base layer none at 20 ms, and Kestrel needed 914 slots. Its mean pace gave 885. |
| A receiver may date a segment by any packet | If the encoder ends a segment late, its early packets put the deadline before its last ones. They now count only until a later one comes. |

## In `send`

Only the gatherer knows where a segment ends, and which sound it gets. So the early bytes are a guess: the next bytes of each rendition's pictures, and [then of the sound](../bugs/Z2000-sound-never-went-early.md). The last chunk describes the clip as it
turned out, and a wrong guess costs only room. The number is synced before the first chunk, and never given again if the segment is dropped.

| A live input of 14 s | Result |
|---|---|
| Steady, a file, or two renditions | Every segment |
| Stalls for 0.5 or 0.9 s | Zeros took the room, and that segment lost its last 5 pictures |
| Stalls for 3.2 s, and then gives it all | Three segments skipped, and two sent 0.9 s late, since their early packets need that time |
| Starts with 1.6 s at once | Two segments skipped |
| The second rendition is 0.4 s behind | It is left out of the first segment only |
| `send` is killed and started again | The two segments on air are lost, and the next key frame's is played |
