# Live video, checked from outside

A model that had written none of it used `send`, `receive`, `probe` and the library of e09af1e2, with FFmpeg 5.1, mpv, Chromium and tcpdump.
All traffic stayed on loopback or in network namespaces. An output was judged by FFmpeg: each decoded picture and each frame of sound had to be one that went in.

## What was found

| Bug | In short |
|---|---|
| [Z1800](../bugs/Z1800-lagging-rendition-never-sent.md) | A larger rendition from the same ffmpeg was never sent, and one that stopped cost everybody a segment |
| [Z1801](../bugs/Z1801-stalled-input-holds-its-last-segment.md) | A stalled input held its last segment, and a named pipe took no second encoder |
| [Z1802](../bugs/Z1802-open-gops-and-a-cure-that-fails.md) | Open GOPs were damaged in silence, and the advice on key frames failed with x265 |
| [Z1803](../bugs/Z1803-page-stands-at-its-start.md) | The page sometimes stood still for 9 s |
| [Z1804](../bugs/Z1804-lesser-faults-of-live-video.md) | Four lesser faults |
| [Z1805](../bugs/Z1805-live-delay-and-loss-figure.md), fixed later | The worst delay with segments of 200 ms, and the figure for loss |

## The aims

Trials are of `bench/live_trial.py`, with the encoder, the relay and all programs on two cores. Each row is one run. Seats lose 2%, 15% and 35%.

| Program | Segments | Target reached | Planned | Plan's delay | Delay at the worst seat: 99%, and most |
|---|---|---|---|---|---|
| e09af1e2 | 599 of 1,000 ms | 599, 597, 596 | 99.96%, 99.62%, 99.57% | 3,000 ms | 3,040 and 3,073 ms |
| e09af1e2 | 1,499 of 200 ms | 1,499, 1,495, 1,489 | 99.76%, 99.60%, 99.60% | 600 ms | 678 and **710 ms** |
| e09af1e2 | 39 of 1,000 ms, about 20 Mbit/s | 39, 39, 39 | | 3,000 ms | 3,061 and 3,065 ms |
| With the fixes | 599 of 1,000 ms | 599, 599, 595 | As above | 3,000 ms | 3,049 ms, and not known |
| With the fixes, on three cores | 1,499 of 200 ms | 1,499, 1,492, 1,493 | As above | 600 ms | 675 ms, and not known |
| With the fixes, on three cores | 599 of 200 ms | 599, 597, 596 | As above | 600 ms | 676 and 684 ms |

- The trial keeps its pipes open, so since Z1801 its last segment goes after a stall. That hid the worst delay in two runs. The trial now leaves that segment out, as these rows do.
- In the ten minutes with the fixes, mpv played the worst seat through 172 changes of size. It buffered twice, each time after one of the four gaps, and at the end.
- No picture and no frame of sound was foreign. A receiver held under 18 MB after ten minutes.
- Ten misses in 1,499 are more than the six that are planned. Chance gives as many in one run of twelve.
- At 20 Mbit/s, sending took 16% of a core, and receiving 12% to 16%.
- `examples/live.sh 40 | mpv -` played all 40 segments, and buffered only after the last.
- The stadium needs 1.8 MHz for 0.7.0's 2.51, and Kestrel Arena 8,561 kbit/s on the wire. NORM was not run again.

A probe ran for 360 s through seeded fades. For 1 Mbit/s, the smallest budgets were:

| Loss, and mean fade | True channel | From the record |
|---|---|---|
| 2%, 20 ms | 138 | 140 |
| 15%, 20 ms | 176 | 179 |
| 35%, 20 ms | 249 | 252 |
| 20%, 40 ms | 211 | 207 |

tcpdump's captures of the second, on `lo` and on `any`, gave the record's very losses. A capture and a record that were cut short were read up to the cut.

## What held

| Tried | Result |
|---|---|
| x264 and x265 with B-frames, global headers, interlacing, all key frames, changes of scene, stuffing, two tracks of sound, 1 to 59.94 pictures a second, renditions at 25 and 50 | Frame for frame |
| Timestamps that wrap, or leap forward and back | It plays on. A leap cost a segment, as in Z1801. |
| Segments of 100 ms to 4 s, no deadline, a long spread, sparse codes, windows of air time | Frame for frame |
| LTE with packets of three slots and signed layers. NR in IPv6 fragments over an MTU of 1,500. | Frame for frame |
| 62 random mixes of codec, rate, sound, segment, wrap, signing, late join and gap, and 90 after the fixes | Before, 14 showed Z1802. After, no picture was wrong. Two lacked one frame of sound: AAC's first comes before the first picture. |
| An encoder that stands for 0.9 s or 3.3 s, or runs at 0.9 or 1.01 times the clock | No lasting delay. After 0.9 s, 226 ms drained in 11 segments. |
| Ten kills of `send` in 35 s, then a stopped sender, a stopped receiver and a player that does not read | No number came twice, the receiver played on, and its output and its HLS decoded with no fault |
| Segments that are too large | The top rendition went first. Under fading, a new size waited up to 128 ms for its certificate. |
| `send --cluster` with signed layers, spans, synthetic bytes, a killed `send`, and both towers killed | All 8 segments each time, and 240 of 240 pictures where there were any |
| A link that goes down and up, IPv6 groups, an MTU of 576, no route for multicast, a session that was replaced | It goes on, or names the cure |
| AV1, M2TS, key frames every 2 s, no `-re`, a damaged or empty state file, the state given as a session | Each names its cure |
| The library on four scenarios with both signings: odd and empty sizes, segments up to 4e9, and 158,000 datagrams that were shuffled, repeated, damaged or a stranger's | No wrong layer, none twice, and none missing where the guarantees hold |

After a gap, sound has a hole or an overlap of up to 350 ms, unless the encoder has `-pes_payload_size 0`. hls.js plays through that. Chromium's own player leaps over 0.4 s of pictures.

Not tried: OBS, VLC, ffplay, Firefox, Safari, FFmpeg 7, hardware encoders and a real radio.
