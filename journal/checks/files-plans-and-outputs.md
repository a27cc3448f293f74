# Users' files, plans and outputs, tried from outside

A model that had written none of it tried to break the fixes of Y1 to Y13 and Y18 to Y25 on the program of 4a7bba9e. Its trials spanned 30 minutes, and it wrote fixes
between them from the middle on. It made each file from a known truth, and looked above all for a wrong figure with no refusal.

**It found seven ways to a wrong figure, all in traces and seats, and three lesser faults. All are fixed.** It found no wrong figure in videos, plans or outputs.

| Tried | Found |
|---|---|
| About 150 tables of packets: spreadsheets' exports in four locales, BOMs, CR and CRLF, code pages, sorted sheets, ping's log, nine spellings of time, marks and delays | [Z2502](../bugs/Z2502-late-rows-by-number.md), [Z2503](../bugs/Z2503-delay-under-another-name.md), [Z2504](../bugs/Z2504-row-of-no-bytes.md) |
| About 3,200 generated logs that cross loss, lateness, the rows' order, six clocks and a further column, read by both programs | The rest of Z2502, and two faults of the first fixes |
| 25 captures: pcap and pcapng, six links, VLANs, IPv6, restarts, clock steps and a ring of files | [Z2500](../bugs/Z2500-outages-between-pieces.md), [Z2501](../bugs/Z2501-two-interfaces.md) |
| A real probe's records: cut, joined, compressed and saved with CRLF | Nothing |
| 13 tables of counts, with iperf's forms | Nothing |
| About 100 tables of seats: modems' marks, networks, minus signs, headings and histograms. Then 120 generated walks. | [Z2505](../bugs/Z2505-stale-sinr.md), [Z2506](../bugs/Z2506-rows-of-many-seats.md) |
| About 45 tables of sizes: units, listings of files, encoders' logs | [Z2507](../bugs/Z2507-file-names-as-times.md) |
| 17 mistyped scenarios | Nothing |
| 31 imports, and `watch` of each that was taken: rotation, 10-bit HEVC, uneven and high rates, trims, cover art, AVCHD, WebM, odd names and cut files | Nothing. Each that was taken played all its frames. |
| 15 plans that cross the four carriers with fading, seats, traces, moves and events, each simulated at its smallest budget | Nothing. All were `kept`, and each group's share was within 0.001 of the prediction. |
| Six of them in every assignment of modes, at 1.2 to 3 times the smallest budget | One had 1% more bitrate, at ten times the risk. No other gained over 0.2%. |
| The default overhead of eight carriers | Nothing |
| Markup, formulas, commas and quotes in every name, through the terminal, four CSVs, an SVG and three pages. A run with four faults, ended by Ctrl-C. | Text stayed text. [Z2508](../bugs/Z2508-advice-that-cannot-be-pasted.md) |

`SINR (ASU)` and `CQI` also passed for dB, and are now refused. `fit` gave a capture's length as 300.0011961 s, which is now rounded.
The videos were made by FFmpeg 5.1, and the logs of ping and iperf by scripts. No file came from a real phone.

## Seen, and left

In these the program does what the user said, or the file does not tell:

- A column of flags is believed, although another column says `fail` in a row that it calls received. Only a heading that speaks of damage is held against it.
- A named column is read as SINR under `RSRQ` or `SINR raw`, and running totals as sizes. The note with their kbit/s shows the second.
- A row of units whose cell is `0.5 dB` is read as a seat.
- Bare sizes of frames with no key frames pass for segments, as [Y8](../bugs/Y8-frames-as-segments.md) says.
- An RTP timestamp beside packets that are seconds out of order has a file refused needlessly, with a key that settles it. UTF-16 and hexadecimal numbers are refused too.
- After Ctrl-C, a host that was cut off was charged up to segment 12, while the verdict says that the run lacks those from 10 on.

## The reader's length

The reader had 5,720 lines, and was to end with 5,682 and no new key. The fixes added about 90. It has 5,681, by `cat src/core/scenario/tables/* | wc -l`.

| Change | Lines |
|---|---|
| Includes that `table.h` already brings, with their blank lines | About −70 |
| Three headers joined those of their callers | About −30 |
| One helper each for a figure of every row, for rises and falls, for skipped rows, and for the question about empty rows | About −25 |
| A `refuse` that takes a format | 0 in 40 places, so it was dropped |

No rule went. So the reader is no simpler than it was, and has more rules.
