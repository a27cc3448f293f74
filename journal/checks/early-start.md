# The early start, checked from outside

A model that wrote none of [`video.chunk_ms`](../decisions/early-start.md) tried it on 784f71a5, on a busy machine.
The plans held. `send` lost video: [Z2000](../bugs/Z2000-sound-never-went-early.md) is fixed, and [Z2001](../bugs/Z2001-no-slack-after-the-last-chunk.md) was left to a [second check](early-start-again.md).

## `plan` against `simulate`

Each of 41 scenarios was simulated at its smallest budget, with every phone in its group's worst seat, and 36,000 to 60,000 outcomes for each group. All were `kept`.
Most are 400 / 1,000 kbit/s, for 12% loss in bursts of 80 ms and 30% in bursts of 150.

| What varied | Smallest budget, whole and in chunks | Lowest share, for 99.5% |
|---|---|---|
| Chunks of 4, 7, 100, 333 and 501 ms | 297: 262, 260, 263, 271, 279 | 99.45% |
| Chunks of 999 and 1,000 ms; `scheme = "plain"` | 297: 303 | 99.46% |
| `variation`, and with `capped` | 408: 354, 326: 305 | 99.47% |
| Sizes and files with empty layers, a few bytes, or only zeros | 366: 316, 358: 310 | 99.46% |
| `shed_peaks`, and with `capped` | 311: 733, 263: 234 | 99.46% |
| Renditions, streams, a move | 455: 406, 424: 366, 297: 263 | 99.47% |
| Planned events, on fades and on independent loss | 664: 538, 468: 389 | 99.65% |
| Modes, `air`, `corrupt`, `sign = "layer"` | 463: 393, 351: 311, 317: 276, 512: 464 | 99.46% |
| GF(2), `density`, Gilbert-Elliott, shared fades | 306: 271, 306: 275, 236: 224, 313: 275 | 99.40% |
| `deadline_ms` of 100 and 4,000; `spread_ms = 0` | 511: 375, 218: 215, 536: 394 | 99.41% |
| Segments of 200 and 20 ms, with shorter fades | 243: 224, 213: 216 | 99.49% |
| Layers of 1 and 21 packets; an empty base; packets of 3 bytes in 250 chunks | 40: 44, 104: 98, 238: 1,893 | 99.47% |
| NR, LTE and Wi-Fi under flat fading | 981: 788, 345: 315, 158: 136 | 99.52% |
| Independent loss | 179: 182 | 99.53% |
| `protect = "group"`, which plans for 99.23% here | 277: 250 | 99.18% |

The second group was a little low nearly everywhere, because all runs had one seed and so the same fades. With another seed and 1,000,000 outcomes it reached 99.533%, for a predicted 99.516%.
The long deadline gave 99.51% twice, with other seeds and 200,000 outcomes each. The 99.40% under shared fades rests on 1,500 segments, and was not repeated.

Chunks can cost slots where nothing starts early: their lengths push a layer that just fills its packets into one more. `shed_peaks` has nothing to shed, since all segments have one size.

## Why NR and 5G Broadcast gain nothing

An early start saves only repair packets, and those examples promise a base layer that needs next to none. At 8 dB with two antennas, MCS 4 loses hardly anything.
NR's 87 slots are 28 source packets and one repair packet, of three slots each. 5G Broadcast's 200 are 49 and one, of four. Weaker seats bring the usual gain:

| Worst seat | NR, whole and in chunks | 5G Broadcast |
|---|---|---|
| 8 dB | 87 and 87 | 200 and 200 |
| 8 dB, one antenna | 96 and 96 | 224 and 224 |
| 2 dB | 434 and 396 | 984 and 856 |

## The issue's sentences

| Claim | Found |
|---|---|
| No packet before its bytes | Holds in the schedule `early_start`, under the stricter rule below. `ChunkEncoder` has only the bytes that it was given. |
| The plan rests on nothing filmed later | It has one room and no checksum. In a rehearsal that room is the peak of the scenario's whole run, so it is a stated size and no forecast. |
| A smaller segment | `explain --dump` gave back the files' very bytes. In `send`, see the two bugs. |
| A larger one | With up to 154% of the room, each segment lost its last pictures, and `send` said so. No picture that came differed from the input's. |
| The checksum covers every byte | By reading, it is over the coded layer with its lengths and zeros, and chunks are joined only after it. `corrupt` matched its prediction. |

Also in order: eight bad values of the key, streams that disagree on it, `sweep`, `report`, `--compare`, the measured venue's trace, and `send` with B-frames, chunks of 7 ms or signed layers.
`ChunkEncoder` was read, and run only through `send` and its own tests. Several renditions went only through the unit tests, and `send --cluster` was not tried.

## The checker

For whole segments it is as strict as before, with one exception. A checksum of zeros in a plan no longer shows in the plan's shape. The rule for true layers still catches it, unless the video is from files.
The schedule `early_start` only adds faults, and the planted `checksum-before-its-bytes` is a real breach. For chunks, two rules were too weak, and are mended:

- A packet was judged by its first byte, rounded down to a percent. One that began in filmed video and ended beyond it passed. It is now judged by its last.
- A plan without checksums leaves only the bytes heard on air to vouch for a layer. If none was heard, any content that fitted the room passed, and counted as compared. Now all 16 bytes must have been heard for it to count.

With both, `early_start` was `kept` and broke no rule, with a tower, a host and a receiver killed and 180 layers compared. The planted bug was still caught. Each ran once.
The rule takes the slots' times from `explain`, so it checks the plan's order, and not the tower's clock.
