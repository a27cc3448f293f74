# The early start, checked again

A model that wrote none of [`video.chunk_ms`](../decisions/early-start.md) or of `send` tried them as a user, for 30 minutes on a busy machine. The first 12 were on 4a7bba9e.
It wrote the fixes while trials ran, and the rest was on those, so **nobody else has checked the fixes**. The [first check](early-start.md) had 12 minutes.

| Bug | In short |
|---|---|
| [Z2001](../bugs/Z2001-no-slack-after-the-last-chunk.md) | A steady stream lost its last picture. Reproduced and fixed. |
| [Z1805](../bugs/Z1805-live-delay-and-loss-figure.md) | Empty slots counted as lost, and `send` advised key frames that came late. Reproduced and fixed. |
| [Z2400](../bugs/Z2400-stall-loses-the-lowest-rendition.md) | A stall of half a second lost the whole lowest rendition. New, and fixed. |

## With 4a7bba9e

| Tried | Result |
|---|---|
| 60 random scenarios: segments of 100 to 2,000 ms, no deadline to three segments, four carriers under fading, streams, renditions, `variation`, `capped`, `shed_peaks`, `air`, signed layers | 53 were simulated at their smallest budget, with 12,000 outcomes for each group, all in its worst seat. All were `kept`, and the lowest share was 99.42%. `delay_ms` never changed. |
| The other seven | Five were refused as too small. Two refusals took over 150 s on the busy machine. The one that was tried without chunks took two minutes too. |
| The library on 41 of those at their smallest budget: empty, full, zero and oversized chunks, dropped layers, an early `finish()`, shuffled packets | 1,584 layers, none wrong and none missing. None of 18,271 early packets came before its chunk, and a twin encoder gave the same ones. |
| Kestrel Arena in 885 slots with 4,000 phones. Each tower was killed in turn, and a host. | `kept`, and the towers cost nothing |
| Two capped streams on LTE under fading, with a move, in segments of 500 ms. A tower and a host were killed, a tower paused, a host restarted. | `kept` |
| `send --cluster` with imported video and 129 early slots, while a tower was killed | All 8 segments, and the last 60 pictures were compared and equal |

## `send` and `receive`

x264's output was played into named pipes at its own pace, on loopback. Each picture that came out was compared with those that went in, and none was ever foreign. The first 56 trials ran before and after the fixes.

| Tried | After the fixes |
|---|---|
| B-frames, 5 and 60 pictures a second, no sound, sound in lumps, two renditions, a nearly empty room | Every picture |
| Chunks of 4 to 1,000 ms, segments of 200 and 2,000 ms, deadlines of 0 to 4,000 ms | Every picture |
| `capped`, `shed_peaks`, `air`, plain coding, GF(2), signed layers, NR, 35% loss | Every picture |
| An encoder at 0.97 or 1.015 times the clock, 80 ms of jitter, lumps of 100 ms | Every picture |
| Lumps of 250 ms | One picture lost, in the first segment |
| `send` or `receive` killed | `send` left a gap of two segments, and the receiver lost one. |
| A live FFmpeg with three renditions to three namespaces, for 90 s, with `send` killed | Gaps of two or three segments, and a worst delay of 3,047 ms for the plan's 3,000 |
| An input that stays open after its last picture | Its last segment goes 1.5 s late, as [Z1801](../bugs/Z1801-stalled-input-holds-its-last-segment.md) says. The lead that it waits for the next key frame was out of date. |

Twelve stalls of 0.6 to 3.5 s each ran whole and in chunks. None left a lasting delay, and `send` warned of each cut and each skip. **Chunks bear a stall worse:** it costs up to 25 pictures more,
and the gap that a viewer sees can be up to four segments longer. A segment that was not filmed on time still needs 0.9 s for its early packets, so the one after it is skipped.
An encoder that starts with half a second at once can lose its second segment in the same way. Mending that needs a second plan, with no early slots.

## Real decoders in the worst seats, after the fixes

The reserve changed Kestrel Arena's plan a little, and left that of the long fades as it was.

| Group | Outcomes | On target | 95% interval |
|---|---|---|---|
| Pitch-side | 270,000 | 99.46% | 99.43% to 99.50% |
| Lower bowl | 570,000 | 99.48% | 99.46% to 99.50% |
| Upper tier | 270,000 | 99.50% | 99.47% to 99.54% |
| Concourse | 90,000 | 99.51% | 99.45% to 99.56% |
| The long fades | 300,000 | 99.51% | 99.48% to 99.54% |

Not tried: OBS, hardware encoders, FFmpeg 7, a player or a browser with chunks, and more than one machine.
