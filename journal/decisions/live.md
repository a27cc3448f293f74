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

The demuxer tells of a key frame with its first packet, by the random access flag, so it knows no codec. An encoder that does not set the flag
is told that it has no key frames.

**Sound.** Each ffmpeg output cuts its sound into PES packets at its own places. Taking each rendition's own would leave a hole or an overlap of
up to 350 ms at a change of quality, and splitting it into frames needs a parser for each codec. So all renditions carry the same input's sound.

**Timestamps.** ffmpeg shifts each output by its own codecs' delay, so one picture has other timestamps in a rendition with B-frames. Renditions
are matched by the nearest key frame, within 100 ms, and take the leader's start.

**Who cuts.** If each input cut itself, a change of scene or a late join would put two out of phase for good. So the lowest running rendition
leads, and the others join with their GOPs of the same time.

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

Numbers follow the time, and skipped segments take none. If they did, a burst after a stall could push a segment that is still on air out of the decoders' window.

## When a segment is due

The sender's grid moves, so a receiver cannot keep one.

| Option | Against |
|---|---|
| Count from the first packet that was heard | It is late by any fade at the segment's start, which the player sees as jitter |
| The sender stamps the start into the segment | It must guess how long encoding takes. A rehearsal's packets have no such stamp. |
| **Each signed packet's slot, and the timeline from the session** | The header must go on naming the slot |

A player starts its clock with the first segment. If that came early, the first one that waits for its deadline would be an underrun. So the first, and the
first after a gap, is held until 40 ms past its deadline. Others go as soon as their top rendition is whole.

## The state file

It is replaced whole and synced for each segment, before the pacer gets the packets. A number is never sent again, so the stored plan is only a record.
Reserving numbers in blocks would take the sync off the path, but the plan would then not be stored first. The lock is on a second file, since the first is replaced.

After a restart, numbers go on by the wall clock, and never from less than the stored one. That makes an old copy of the file mostly harmless, but proves nothing.

A state is used only if it gives the very same session. With another budget, running receivers would misjudge every deadline.

## Figures

`unshare -rn python3 bench/live_trial.py FOLDER --seconds N` sends `examples/live.toml` from a live FFmpeg 5.1. Three receivers have a namespace each,
real multicast, and seeded fades of 20 ms. The encoder, the relay and all four programs shared two cores. Each row is one run.

| Segments | Run | Target reached at 2%, 15% and 35% loss | Planned, for the same three | Plan's delay | Worst delay |
|---|---|---|---|---|---|
| 1,000 ms, budget 470 | 269 segments | 269, 269, 267 | 99.96%, 99.62%, 99.57% | 3,000 ms | 3,084 ms |
| 200 ms, budget 130 | 1,199 segments | 1,197, 1,195, 1,194 | 99.76%, 99.60%, 99.60% | 600 ms | **733 ms**; the worst seat's median is 620 |
| 1,000 ms, budget 1,850, 21 Mbit/s | 19 segments | 19, 19, 19 | | 3,000 ms | **3,164 ms** |

- Every picture and every frame of sound that came out was one that went in. Memory was 15 to 17 MB for a receiver, after 25 s as after 270 s.
- At 21 Mbit/s, sending took 17% of a core, and receiving 13% to 17%.
- The aim was at most 100 ms over the plan's delay, and two rows miss it. At 21 Mbit/s a segment waits 108 ms to begin, against 25 ms at 5 Mbit/s. That
  fits signing every packet before the first leaves. At 200 ms the wait was 33 ms in the median and 118 ms at worst, and its cause was not looked for.
- An encoder that stood still for 2.4 s cost three segments, and left no delay. The first segment after the stall still went, 2.4 s stale.
- A sender that was killed and started again kept its session, and no receiver was restarted.
- A first run with 200 ms lost 3 segments of 149 at 35%. Its relay drew fades by when it read a packet, which bunches them on a busy core. It now uses
  the kernel's time of sending. The run was too short to show that this was the cause.

### Players

mpv, with no screen or speaker, played through about 25 changes of quality with no underrun. Two things showed:

| | As built | [With closed gaps and 400 ms of slack](../patches/live-closed-gaps.patch) |
|---|---|---|
| At the start | It buffers once for 1.1 s, after the first segment, and keeps that delay | No buffering |
| After a gap | "Invalid audio PTS". The picture is out of step, and races for some seconds to catch up. | No warning |

So my guess that 40 ms would do was wrong: mpv seems to want about 200 ms of sound ahead. The patch was tried once, for 30 s, and is probably the better design.
It is not in, because the output then no longer has the encoder's timestamps, by which the trial measures delay, and the slack counts against the 100 ms.

## What was run

- The unit tests of `tests/live` and `tests/core/api`, `tests/cli/test_live.py`, the library's cases but for the multicast example's, clang-tidy and the linters.
- The three fuzzers for 20 s each, under AddressSanitizer and UBSan, linked by hand and not through `.ci/fuzz`.
- Once each, by hand: input from a pipe and from UDP, IPv6 multicast, the messages for the MTU and for a network with no multicast, and `examples/live.sh` into mpv.

Never run: the rest of CI, so no test under a sanitizer, no package, no aarch64 and no FFmpeg 7; ffplay, VLC and OBS; H.265, MPEG-2, and sound other than AAC;
scenarios with modes, `air`, a table of sizes, `capped` or `--best-effort`; a live encoder whose sizes keep needing certificates; a run of ten minutes.
No test shows that the sync comes before the first packet. That rests on the order in `LiveSender::prepare`.

## What is left

1. Settle the gaps and the slack, with ffplay and VLC too.
2. Sign packets as they become due, or on several cores, for the delay at high rates.
3. `receive --http`. `LiveReceiver` gives each segment's clip to a callback, and each result of `Muxer::write` begins with the tables, so it can be one HLS segment.
4. `send --cluster`. `Pacer` and `PacedSocket` take any timed packets, and `Playout` needs nothing from a payload. The session must say what the payload is.
5. `probe`, on `UdpSender` and `listen_to`.
6. Several streams in `send` and `receive`. The library and the session have them. Cameras whose key frames are out of phase need a rule.
7. The header's slot is what `Playout` times by, and a session's format must rise with the header's.
8. A receiver could read its session again when the file changes. A restart plans again, which a stored hint would spare.
9. The last GOP of an input that stalls or is UDP waits for a key frame that may never come.
10. For a release: the README's command and its index, the changelog, and the library's `SOVERSION`, which is now 0.8. `layers_sent()` of `coding/plan.h` is left with only tests as users.
