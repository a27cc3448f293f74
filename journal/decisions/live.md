# Live video: `send` and `receive`

## The problem

Layercast planned a broadcast that its user could not then send. Tried as a new user would, a stream from ffmpeg to mpv took 47 lines of
C++ on the library. It had one quality, since the library refused renditions, and mpv logged two to four underruns of sound in each run.

The conventions come from the tools that such a user knows: MPEG-TS in a pipe or in UDP, `-` for a standard stream, ffmpeg's `udp://` with
`ttl` and `localaddr`, an interface by name or by address, and statistics as lines of JSON. SRT does not work one way, and the RTP codes never
reached 99% at 10% loss in fades, so neither is a base to build on.

Unless a row has a figure, its option was weighed on paper and not built.

## The library: how a decoder knows that a layer is a rendition

| Option | For | Against |
|---|---|---|
| Bits in each header | A receiver needs nothing more | Air time in every packet, for what never changes, and the header is to shrink |
| **A list of streams in the announcement** | No byte on air, and streams get their names | `Announcement` grows, so the library's ABI changes |

A decoder takes one stream. `DecodedLayer` so keeps its meaning, and another stream's packets cost no signature check. Once a rendition is
whole, the packets of lower ones cost none either. An empty list means one stream of layers, so programs that pass on only the key and the window still work.

## What goes on air

| Option | For | Against |
|---|---|---|
| The TS packets as they came | No parser above the packet | Stuffing and tables go on air, and get FEC. The receiver must still rewrite PIDs, counters and times to join renditions. |
| libavformat | A kept library | It gives a frame only once the next has begun, and its parser may hold one more, out of 100 ms. It probes before it starts. Layercast runs FFmpeg's programs, and links none of it. |
| **PES payloads in a protobuf, and a new TS at the receiver** | The least bytes. The output is one program, whatever the inputs were. | A demuxer and a muxer of our own, of about 400 lines |

The demuxer first took key frames from the random access flag, and knew no codec. [That did not last](live-demuxer.md).

**Sound.** Each ffmpeg output cuts its sound into PES packets at its own places. Taking each rendition's own would leave a hole or an overlap of
up to 350 ms at a change of quality, and splitting it into frames needs a parser for each codec. So all renditions carry the same input's sound.

**Timestamps.** ffmpeg shifts each output by its own codecs' delay, so one picture has other timestamps in a rendition with B-frames. Renditions
are matched by the nearest key frame, within 100 ms, and take the leader's start.

**Who cuts.** If each input cut itself, a change of scene or a late join would put two out of phase for good. So the lowest running rendition
leads, and the others join with their GOPs of the same time. How long it waits for them is in [Z1800](../bugs/Z1800-lagging-rendition-never-sent.md),
and what happens in a stall in [Z1801](../bugs/Z1801-stalled-input-holds-its-last-segment.md).

## Sizes that nobody foresaw

No live segment has the scenario's sizes, and the library gives other sizes a certificate of their own.

| Option | For | Against |
|---|---|---|
| A certificate for each segment | Small segments get more FEC | Up to about 220 ms of CPU ([library.md](library.md)), and all of it is delay |
| A menu of sizes, certified at the start | No search on air | A slower start, also after a crash, and only the scenario's proportions |
| **Pad to the scenario's sizes, or to others that were certified before** | The odds are just those that `plan` prints, and a search is rare | Zeros go on air where FEC could |

The planner keeps its last 256 answers for such sizes. Better than padding would be to send a smaller segment in its cover's slots, as the planner does
within a run: the cover's certificate holds, and each source packet less is one more to spare. That needs a call that the planner does not have.

The library's `kShed` is not used to drop renditions. It sheds by the run's prices, with no certificate, and may drop the lowest. The fitter
empties the top one and asks for a certificate again.

## When a segment goes on air

| Option | For | Against |
|---|---|---|
| A fixed grid, from the first segment | Numbers are times | An encoder that comes back in another phase waits up to a segment, for good. A lead must be guessed. |
| Send at once, and cut the segment before short | No delay, ever | Any jitter costs video |
| **As soon as it is ready, but at least 98% of a frame after the one before; skip it if that is over 400 ms away** | No lead and no origin. It finds the encoder's jitter by itself, and follows its clock. | 2% more bitrate while it catches up, for up to 20 s |

After a skip the limit is 50 ms until a segment goes, since the viewer has a gap anyway. Within a segment the packets keep the plan's spacing.

An encoder with a lookahead gives up to a second at once as it ends. That looked like the rush after a stall, and cost three of four tried encoders their last segment.
So a segment that is too late is dropped only once a later one goes.

Packets are signed as they leave. Signing a whole segment first made it wait 108 ms at 21 Mbit/s, and 25 ms at 5. It now waits 8 and 3 ms.

Numbers follow the time, and skipped segments take none. If they did, a burst after a stall could push a segment that is still on air out of the decoders' window.

## When a segment is due

The sender's grid moves, so a receiver cannot keep one.

| Option | Against |
|---|---|
| Count from the first packet that was heard | It is late by any fade at the segment's start, which the player sees as jitter |
| The sender stamps the start into the segment | It must guess how long encoding takes. A rehearsal's packets have no such stamp. |
| **Each signed packet's slot, and the timeline from the session** | The header must go on naming the slot |

## Feeding a player

Segments come in lumps: the top rendition as soon as it is whole, and a lower one at its deadline. A player starts its clock with the first, and reads ahead: mpv by
200 ms of sound, and by a picture for each thread of its decoder. So the first segment that takes until its deadline finds it dry.

| Option | mpv | Delay at the output |
|---|---|---|
| Hold the first segment for 40 ms more | It buffers once for 1.1 s, and keeps that delay | Within the aim |
| [Hold it for 400 ms](../patches/live-closed-gaps.patch) | No buffering, in one run of 30 s. Sixteen threads would need 640 ms. | 400 ms over, after each gap too |
| Pace all pictures, always | Not built. A player would have no margin, ever. | Always the worst case |
| **Pace the pictures for 3 s, at the start and after a gap** | No buffering, with 16 threads | Within the aim |

My guess that some fixed slack would do was wrong, since each player needs its own. A segment's k-th picture left the encoder k pictures later, so handing it over that much
later costs no delay. The player then meets an ordinary live stream, and takes the buffer that it needs: VLC took 1,040 ms, and ffplay about as much. Later lumps only come earlier.

**Gaps are closed in the timestamps.** With the gap left in, mpv said "Invalid audio PTS", and its picture raced for some seconds. Closing them also removed the muxer's
rules for leaps of the encoder's clock. A recording is then shorter than the broadcast, and `--stats` tells where.

## HLS

| Option | Against |
|---|---|
| A playlist for each rendition | The air chooses the quality, and a player that chose would stall |
| A discontinuity at each change of quality | Not needed: hls.js and Chromium follow the new picture size in the stream |
| One entry for each segment | With segments of 200 ms and ffmpeg's lumps of sound of 350 ms, hls.js stood at its fourth picture, and Chromium's own player showed 23 in 10 s |
| **One playlist, in entries of 900 ms or more** | Nothing, since a playlist's target duration is at least a second anyway |

The first test of the page passed in spite of that stall, after 30 s, since it only counted pictures. It now wants four seconds buffered in one piece.

Debian has no HLS player. Chromium and Safari have their own, and Firefox has none. Making `npm` a build dependency would add hundreds of packages, so `make` fetches hls.js, by its
hash, only where npm is there. The server is the one that the live report has.

## A rehearsal on a real network

| Option | Against |
|---|---|
| Towers send UDP themselves | Two would double the packets, or need an election. Each would need the secret key. |
| Decode the feed, and encode it again with the library | Those would be other packets than the crowd's |
| **Read both towers' feeds with the operator's keys, and sign each packet as it leaves** | Twice the feed's rate to one machine, and `send` itself has no standby |

With both streams there is no failover to get wrong. The time comes as a host's does. Imported video is in MP4 or Matroska, so `receive` runs FFmpeg once for each segment.

## The state file

It is replaced whole and synced for each segment, before the pacer gets the packets. A number is never sent again, so the stored plan is only a record.
Reserving numbers in blocks would take the sync off the path, but the plan would then not be stored first. The lock is on a second file, since the first is replaced.

After a restart, numbers go on by the wall clock, and never from less than the stored one. That makes an old copy of the file mostly harmless, but proves nothing.

A state is used only if it gives the very same session. With another budget, running receivers would misjudge every deadline.

## Figures

`unshare -rn python3 bench/live_trial.py FOLDER --seconds N` sends `examples/live.toml` from a live FFmpeg 5.1. Three receivers have a namespace each,
real multicast, and seeded fades of 20 ms. The encoder, the relay, all four programs and any players shared three cores. The delay is that of the worst picture. Each row is one run.

| Segments | Run | Target reached at 2%, 15% and 35% loss | Planned, for the same three | Plan's delay | Worst delay | Before late signing and pacing |
|---|---|---|---|---|---|---|
| 1,000 ms, budget 470 | 599 segments | 599, 599, 598 | 99.96%, 99.62%, 99.57% | 3,000 ms | 3,060 ms | 3,084 ms |
| 200 ms, budget 130 | 299 segments | 299, 297, 297 | 99.76%, 99.60%, 99.60% | 600 ms | 686 ms | 733 ms |
| 1,000 ms, budget 1,850, about 20 Mbit/s | 39 segments | 39, 39, 39 | | 3,000 ms | 3,053 ms | 3,164 ms |

- The last column had two cores, so it is no fair pair. The first row had the header of 64 bytes.
- Two misses in 299 are more than the 1.2 that are planned, and the run is too short to tell. An earlier one of 1,199 segments missed 2, 4 and 5.
- Every picture and every frame of sound that came out was one that went in. A receiver held 17 to 18 MB after ten minutes, as after one.
- At 20 Mbit/s, sending took 14% of a core, and receiving 10% to 13%.
- At 200 ms a segment waits 28 ms in the median and 50 at most, against 3 ms at 1,000 ms. That was taken for the encoder's jitter, but it was
  [key frames that came late](../bugs/Z1805-live-delay-and-loss-figure.md).
- An encoder that stood still for 2.4 s cost three segments, and left no delay. The first segment after the stall still went, 2.4 s stale.
- A first run with 200 ms lost 3 segments of 149 at 35%. Its relay drew fades by when it read a packet, which bunches them on a busy core. It now uses
  the kernel's time of sending. The run was too short to show that this was the cause.

The worst seat fed three players with no screen or speaker, for the ten minutes, with 168 changes of picture size and one gap:

| Player | What it told |
|---|---|
| mpv, with 16 threads | It buffered once, at the gap |
| VLC 3.0 | Nothing late: its own buffer covered the gap. After an encoder's stall of 2.4 s it buffered once. |
| ffplay | No warning, but it reports no underruns. In another run, of 50 s with no gap, its queue of sound was never empty. |

H.265 with Opus, MPEG-2 with MP2, and H.264 at 29.97 and 60 pictures a second with AC-3 and AAC came out frame for frame, from a live pipe.

Never tried: OBS, Firefox, Safari, FFmpeg 7 and a real radio. A [later check](../checks/live.md) has more encoders, and these trials again.

## What is left

1. Several streams in `send`, which refuses them. Cameras whose key frames are out of phase need a rule.
2. Several modes in `send`, which refuses them too. An address for each mode would let a network tell them apart.
3. The sound of a missed segment is lost in the encoder's lumps, so a gap leaves a hole or an overlap of up to 350 ms. Cutting it evenly needs a parser for each codec.
4. A receiver could read its session again when the file changes. A restart plans again, which a stored hint would spare.
5. `layers_sent()` of `coding/plan.h` has only tests as users.

## Details that the manual leaves out

- A segment waits for its slowest encoder by up to 2.5 s. It goes when the next key frame begins, when its pipe ends, or after a stall of one and a half segments and at least a second.
  A rendition whose encoder stops is left out until it is back, and `send` ends once all pipes have. Files are sent at the pace of the air.
- The lowest rendition goes as long as it fits in the slots at all. A rehearsal's packets all go, whatever their modes, and each run is a new session.
- A player that falls ten seconds behind loses segments. The HLS playlist has twelve entries, and players keep three behind.
- An address may have FFmpeg's `pkt_size`, `buffer_size`, `fifo_size`, `overrun_nonfatal` and `reuse`, which have no effect. `--interface` does not apply to `--in`.
- In `--stats`, segment numbers leave out the time in which nothing was sent, and `send --cluster` gives only `segment` and `packets`. In chunks, `decoded_ms` counts from the start of the filming.
