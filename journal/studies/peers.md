# Other tools for one-way video

Before we built `send`, we asked what a user could take in its place. [NORM beside the finished program](../measurements/norm.md) came later.

The work is 1 Mbit/s of MPEG-TS in segments of 1 s, each due whole 2 s after its first byte. A cell has the kbit/s with UDP and IPv4, the share of a million
simulated segments that came, and how many of 300 came on loopback. Tools that reach 99% have the least parity that does so, and the others the best setting that we found.
[The patch](../patches/study-peers.patch) has the scripts and every run.

| Tool | 10% loss in fades of 20 ms | 30% in fades of 100 ms |
|---|---|---|
| FFmpeg 5.1, Pro-MPEG FEC of 11 by 4 | 1,386; 55%; 182 | 1,386; 9%; 22 |
| GStreamer 1.22, SMPTE 2022-1 with one row | 2,128; 76%; 232 | 2,099; 29%; 98 |
| GStreamer's ULPFEC at 100%, not simulated | 2,074; 162 | 2,074; 82 |
| udpcast 20120424 | 1,458; 99.0%; 297 | 4,080; 99.0%; 297 |
| NORM 1.5.9 | 1,411; 99.0%; 298 | 3,901; 99.0%; 298 |
| NORM in two sessions that take turns | 1,328; 99.2%; 297 | 2,632; 99.0%; 298 |
| 491e7f72, only planned for 99% | 1,428 | 2,832 |
| The same with no spread | 1,524 | 4,128 |

- The FEC of RTP never reaches 99%.
- Our lead over plain NORM came from the spread alone. NORM can spread too, by a custom program, and then needed less than we did. That led to [the lean header](../decisions/lean-header.md).
- The spread needs a segment whole at the start. With a live encoder the last row held, and we were behind plain NORM. That led to [the early start](../decisions/early-start.md).
- SRT 1.5.1 needs a handshake, even with `arq:never`, and so does not work one way. RIST 0.2.7 lists no FEC, and RaptorQ came only as a library. Neither was run.
- Those tools ask for a code's geometry. None takes a loss and a promise. `send` and `receive` took over their habits: `udp://` with `ttl` and `localaddr`, an interface by name, and `-` for a pipe.

The traffic was unicast, and RTP's receivers got ideal reordering. udpcast holds back its last bytes, so its segments have 4% of padding. Matrices of one row lie
outside the standard. On the same fades, the simulation came within 3 of each count, but for FFmpeg on the harsh link, with 30 for 22. It leaves out that sender's bursts.
