# Measuring a venue: `probe`, records and captures

## The problem

The manual said "send a steady stream" and gave no sender. The obvious one, ffmpeg's RTP, sends 27 packets at once every 178 ms. On a channel with
fades of 40 ms, its trace showed outages of 238 ms, and asked for 388 slots replayed and 676 by `fit`'s model, where the true channel needs 242.
A capture was refused, and its table needed three keys that the user had to work out.

A table also leaves two truths with the same bytes: nothing in a list of sequence numbers shows an outage before the first or after the last.

Unless a row has a figure, its option was weighed on paper and not built.

## What a packet says

| Option | Against |
|---|---|
| RTP, with a number and a timestamp | 16 bits wrap in five minutes at 5 ms. Nothing says when the stream began, or will end. |
| A number and the sender's wall clock | A clock that is set looks like a delay or an outage |
| **The probe's id, its interval, its last turn if that is known, this packet's turn, and how many were sent before it** | A format of our own |

Any one packet so gives the whole schedule. The seat knows how many turns lay between its own start and that packet, and that none lay before turn 0.
The turn and the count differ by the turns that the sender missed. It never makes those up, since a burst is what spoiled ffmpeg's trace.

At Ctrl-C the sender goes on for a second, with its end in each packet. A seat that hears none of those, or whose sender was killed, counts an outage to
the end of its record. That is the safe side, and a note says so.

**A sender's stall beside a loss.** The numbers do not show in which order they came. Counting the stall as lost is safe, but at 35% loss over a third of
the sender's stalls would become outages of the seat. So it is left out, which shortens a fade that it lay in. A note tells if that is over 1% of the time.

## The record

| Option | Against |
|---|---|
| Flags, one for each packet | The recorder would judge what is late, for good. It could write nothing until the first packet. |
| A pcap of our own | It has no place for when the seat listened |
| **Lines of text, only added to, and synced each second** | 22 bytes a packet, or 16 MB an hour |

The recorder notes any 50 ms in which it stood still, since its socket may then have overflowed, and a laptop may have slept. The kernel's count of dropped
packets would be exact for the first, and blind to the second.

A seat that heard nothing is a spot that loses all, if another file gives the interval. Refusing it would teach users to leave out their worst seat.

## Late packets

The clocks are not shared, so a delay is measured from the least that packets nearby had. "Nearby" is a cone of 1,000 ppm each way, in two passes. One least
delay for the whole walk would call every packet late after 42 minutes at 200 ppm. A queue that grows by less than 1 ms a second does not show.

A capture has the wall clock. If a delay never drains, that is what a clock that was set looks like, and it is refused. Shorter delays are kept, and the spread gives way to them:
see [Q705](../bugs/Q705-held-packets-count-as-heard.md). RTP's timestamps tell a sender's pause ([Q713](../bugs/Q713-pause-of-an-rtp-sender.md)).

## Captures

libpcap reads both formats. It is in the core, since every key must work in the library. It does not give pcapng's times of start and end, so a capture lasts from
its first frame to its last, of any traffic. For RTP, whose end nobody tells, it lasts from the stream's first packet to its last.

RTP is refused unless three quarters of the steps between neighbours are within half of the median. Replaying a bursty stream by its times was not built: between
two bursts it says nothing, and the table reader's guess there is what gave 238 ms.

None of this goes through the table reader. A `format` beside a record is refused, so that no key is silently ignored.

## Figures

`probe send` ran for 300 s with its defaults, on loopback, through a relay with seeded fades to four `probe record`. All shared one core, and the sender
missed 62 of 60,000 turns. The video is 1 Mbit/s. Each row is one run.

| Loss, and mean fade | Slots for the true channel | From the record | `fit`'s model |
|---|---|---|---|
| 2%, 20 ms | 138 | 135 | 1.9%, 16.6 ms |
| 15%, 20 ms | 176 | 176 | 15.2%, 24.7 ms |
| 35%, 20 ms | 249 | 253 | 35.4%, 28.9 ms |
| 20%, 40 ms | 211 | 210 | 21.2%, 50.2 ms |

The aim was within 10%. The missed turns left 299.7 s, which is just too short for a promise of 99%, so the manual says six minutes.

A [later check](../checks/live.md) read tcpdump's captures too. Wireshark's were not tried.
