# Reading only what the user named

## The problem

Release 0.2.0 (0131134) read a table's first column when in doubt. Of 31 small files, laid out as
real tools write them, it turned a loss of 10% into 0%, 1% or 100%, with status 0. Release 0.3.0
(a291424) answered with "the only column that can be meant": vocabularies of headings, and a guard
for each file that the last guard let through. The reader grew from 564 lines to 1,146, and 34 new
ordinary files were misread all the same. `seq,lost` with `yes` and `no` lost 1 packet instead of
301, because one real gap switched off the guard for lost packets that have rows.

The cause is not a missing word. Which column is the trace, and which rows are arrivals, is not in
the file. A guard can only list the files that somebody has already seen.

## The decision

A file is read unasked only if its format reads every column in it. Otherwise the user names the
columns, and the rows with `where`. That costs one line for each kind of file, and breaks scenarios
that relied on a guess. What remains to check is arithmetic, which needs no vocabulary: counts add
up, totals rise, a summary equals the rows above, numbers step modulo their width, and a second
stream hands back to the first while a restarted sender does not.

Three lists of words survive, since no arithmetic shows a unit: kB in a title or heading, a
percentage, and the row of units. The first two can only refuse.

One guard came back. With `column = "seq"` and no `where`, `seq,lost` still read 1 packet for 301,
and so did a blank or -1 for the round trip of a lost packet. It is arithmetic too: an unread column
sets over 32 times as many rows apart as numbers are missing. So a real gap no longer switches it
off, and a marker on every fifth packet trips it only below 0.6% loss. Refusing every nearly lossless
trace with an unread column would be shorter, but would refuse `seq,rssi` at a good seat.

Looking for a sum in any row of counts, and not just the last two, failed at once. After an idle
start, every ordinary row equals the one row before it, and all were left out. So a summary further
up is known only by its label.

## Offering the very line

The first version filled the refusal's line in, from words in the headings and the commonest value:
`column = "seq"`, `where = { "lost" = "no" }`. `tables-offers.patch` has that reader, for bd24fed,
without its tests. It had 785 lines, against 649 with a template below the first rows and the
columns' values. The first line that it offered for `seq,lost` read 1 packet lost, for 301.

About 45 of the 136 lines were the offers. The rest went with a second pass over counts and longer
messages. The filled line was right for the other traces tried, and is more convenient. But people
paste it, so it is the old guess again, with the same vocabulary to maintain. The commonest value
is also the wrong one once half the packets are lost. Where arithmetic gives the value, as for
`wrap_bits`, the refusal does state it.

## The recipes, run for real

Three network namespaces, with a router in the middle that dropped 10% by nftables, delayed 5% by
70 ms through a tun device, and cut the link for a while. Its counters are the truth. iputils
20221126, iperf 3.12, and a kernel with ticks of 4 ms. One run each.

| Recording | Truth | 0.3.0 and its recipe | Now |
|---|---|---|---|
| ping, an outage of 8 s | 8.0 s | 6.2 s | 7.9 s |
| ping, its own link down for 8 s | 8.2 s | 25 packets, or 0.5 s | 6.0 s |
| ping, with a dead end too | 807 of 1,500 | The same | The same |
| iperf3, an outage of 4 s | 1,160 of 5,181 | 1,172 of 5,318 | 1,160 of 5,180 |
| iperf3, and UDP dead for the last 7.5 s | 2,335 of 5,181 | 1,029 of 3,874 | 2,315 of 5,160 |
| iperf3, and everything dead at the end | | Hangs | 2,097 of 4,988 |
| tshark, an outage of 4 s and a wrap | 668 of 3,000 | 35 more rows, from ICMP errors | 668 of 3,000 |
| tshark, and a dead end | 1,097 of 3,000 | | 601 of 2,504, or right with `sent` |

The surprise was ping on a link that is down. Requests queue for ARP, fill ping's small socket
buffer, and it stops numbering. `-S` cures that. The last two seconds of the queue are then delivered
late, which is the 6.0 s. Timestamps with `-D` would show it, but need a script instead of a line.

## Counts

Giving each row its own share of time is right for a stream whose rate varies. But iperf3 counts a
loss only when the next packet arrives, so an outage of a second reads 0 of 0 and then 250 of 500,
and by rows it would last half a second. Laying all packets end to end at their mean rate gets that
right, and keeps the file's own totals. It fails the other way for a quiet row that loses its few
packets. 0.3.0 scaled up every row below half the mean, and so also the part of a row before an
outage, which is the 5,318 above. Now only a row that loses most of its packets is scaled.

The mean rate shortened the outages of a slow stretch, and [replay by time](replay-by-time.md) replaced it.

Rows that sent nothing at the end may be a dead link or a stopped sender. An outage is the reading
that cannot make a plan too small.

## Wrong guesses

- How late a packet may be was first a quarter of the counter. At 8 bits an outage of 220 then
  passed for late packets, in silence. It is a sixteenth now.
- Any step back from near a power of two was first called a wrap, and so was a ping that started
  again after 15,000. A restart lands on 0 or 1, so a wrap that lands there must be a short step.
- Repeats are allowed up to a fifth of the rows, not a third: two receivers that each lose half
  repeat only a quarter. Wi-Fi with many retries now needs `replies = false`.
- libcsv's strict mode is not enough. Two stray quotes on different lines are valid CSV, so a quoted
  cell may not run on into a line that begins with a number.

## The parser

Debian has two CSV libraries for C or C++. fast-cpp-csv-parser fixes the number of columns and the
separator at compile time, so it was not tried. libcsv leaves the separator to us. Each of five is
scored by the values that it sets apart in the first 64 KiB. That is needed because `0;-61,5` and
`1,0,ok; mark` both hold two separators.

`fit` on the largest files, one run each on a busy machine. A list now becomes a row for each value,
and every number is parsed as a decimal.

| File | 0.3.0 | Now |
|---|---|---|
| 10,000,000 flags, one a line | 0.8 s, 295 MB | 0.8 s, 317 MB |
| The same in one line, with commas | 0.5 s, 97 MB | 1.1 s, 701 MB |
| 9,000,000 rows of five cells, with wraps | 2.5 s, 841 MB | 4.2 s, 1,030 MB |
| 250 MB of commas | Refused in 3.0 s, 522 MB | Refused in 6.5 s, 1,009 MB |

## The rules in detail, as of 0.6.0

### Formats

Layercast never chooses between columns. A file needs no `column` only if its format and `where`
read every column in it. Otherwise the refusal shows the first rows, the values of each column that
has few, and the keys to add. A note lists the columns that are then left unread.

| Format | A row is | Without `column`, the file has |
|---|---|---|
| `received-seq` | A packet that arrived. A heading or last comment such as `lost_seq` is refused. | One column, or one row |
| `1-is-lost`, `0-is-lost` | A packet that was sent | One column, or one row, or packed digits such as `0010` |
| `counts` | An interval | Two or three columns, headed `sent`, `lost` and `received` |

`where = { NAME = "!none" }` keeps every row, and turns off the checks of that column. If it holds [times](tables.md#times) that can
be read and are in order, the replay still follows them. To replay by `interval_ms` alone, remove the column.

### Times

A column is the file's clock if its heading says so, as `time` and `Timestamp` do, if it holds times of day, or if it
steps by `interval_ms`. One that keeps a step in a unit of its own, as RTP's timestamps do, shows only missing rows.

| Spelling | Examples |
|---|---|
| Seconds, ms, µs, ns or a spreadsheet's days | `12.5`, `12,5`, `[1773500520.25]`, `t=12.5`, `2.0-3.0` |
| A time of day, after any date | `14:10:59.98`, `2:10:59 PM`, `2026.03.14_14.10.59`, `141059980` |
| A duration | `980ms`, `1m59.02s` |
| Three columns | Headed `hour`, `min` and `sec` |

The replay follows the clock. Where the sender slows down, its packets last longer, and a note gives the file's own counts
beside the replay's. A clock that is 1.5 times off `interval_ms` throughout is refused, and so is one that goes back, repeats
rows or is in no order. The newest row may come first.

| The clock shows | The replay |
|---|---|
| A long silence with missing sequence numbers | Is an outage for all of it. Only the missing numbers count as packets. |
| A silence of over half a second, where `"!none"` says that no row is missing | Adds it to the outage if it follows a loss. Any other is cut out, so that it thins out no losses. |
| A lag that comes at once and ends in a burst | Takes the packets to have waited, and to be sent on time. |
| A lag of over 100 ms and three ticks that comes or goes slowly | Follows it as the sender's pace. |

### Rows that are missing

Many loggers write nothing while the link is dead. A clock, or a column that counts the rows, shows that. The file is then
refused with the line, and `skips` counts those rows as lost.

| The rows are | Missing are |
|---|---|
| Flags or counts of a steady sender | All by which they fall behind the clock and never catch up. Jitter, bursts, delays and whole seconds hide none. |
| Flags or counts at a varying rate | Those of a silence that is clearly longer than the sender's pauses |
| Sequence numbers | Those of a silence of over half a second in which no number is missing. `sent` may count them or not. Whole turns of the numbers are lost without `skips`. |

Beside coarse or jittery times, give `interval_ms` to within 0.1%, since a slower sender looks like missing rows. The
refusal states the value that fits.

A stretch that `where` leaves out is not missing, unless nothing ever arrived under its value, as with `NO SERVICE`.
Where receivers take turns, the time for which the others go on before or after this one is missing.

Empty rows among flags or counts are refused until `empty` says what they are. Double spacing, and one or two between
blocks, are fine.

### Sequence numbers

They start anywhere, and step modulo their width.

| In the file | Outcome |
|---|---|
| A packet up to 1,000 late, or a sixteenth of a narrow counter | Counts as received. |
| A repeat, a lone stray out of range, a number outside `first` and `sent`, an empty cell | Left out, and counted in a note. |
| A first or last number over 100 from its neighbour | Refused with its line, unless `first` or `sent` says whether it belongs. |
| A jump of over 3,000, or a step back that runs on from there | An outage if `sent` covers it, modulo the width. Otherwise refused with its line. If the sender started again, split the file there and give `joined` and `restarts`. |
| A gap of over 200 that is as long as the numbers overshoot `sent` | Refused with its line, as a sender that started again. |
| A whole turn fewer than `sent` | Lost in the longest gap, which may be that at a join, with a note, unless more are lacking at the end. |
| A few numbers that come again, where `sent` lacks a turn | An outage of nearly a turn if nothing else could be, and otherwise refused with the line. |
| A number wider than `wrap_bits`, or a count that turns early, such as at 250 | Refused. |
| A step back from just below a power of two | Refused, with the `wrap_bits` that fits. |
| Two runs of numbers in turn | Refused as two streams. Pick one with `where`. |
| Over a fifth are repeats, or over eight are and none is missing | Refused as two streams, unless `replies` is given. |

If lost packets have rows too, as in `seq,status`, the numbers show no loss. Keep the arrivals with `where = { status = "ok" }`.
A file is refused if an unread column may mark such rows: by a word, an empty cell, a code, or a value such as -1 that is
no measurement. An odd signal level is no mark where the numbers have many gaps of their own.

Rows that `where` leaves out before the first arrival or after the last count as lost, if they count on and
others like them fill gaps. Otherwise the refusal asks for `first` and `sent`.

### Joined files

An outage counts in full, wherever the files part.

| The next file | Outcome |
|---|---|
| Has numbers that go on within 3,000, or within `sent` | Those between are lost. With `restarts = true`, only up to 100 are. |
| Has up to 100 numbers that `sent` took to be lost at the previous file's end | They arrived. Without `first`, as many were lost at the walk's start. |
| Has numbers from about 0 or `first` again, or totals that fell | The sender started again, and nothing is lost between. |
| Has numbers or totals far from the last | Refused until `restarts` is given. With `false`, the count ran on through an outage. With `sent` and no `first`, each file covers its own `sent`. |
| Has a time that skips, or goes back but not to about 0 | As for [missing rows](tables.md#rows-that-are-missing), unless `restarts = true`. |

### Flags

They are 0 and 1, true and false, or yes and no, also as a Python list on one line. Several rows of
several flags may be several receivers, and need `column`. A column headed `lost` is refused for
`0-is-lost`, and one headed `received` for `1-is-lost`.

### Counts

Rows must be equally long, or have a column of times. Where a tool counts losses late, as iperf3 does, the row that
counts them shares its packets with the quiet rows before it.

A row that loses 40% of its packets loses 40% of its time. But what a row holds beyond the quiet rows on both sides may be one key
frame. Its lost packets then last as long as they would at those rows' pace, up to the whole row. Loss that most rows have is not stretched.

Counts do not show when in a row its packets were lost. The replay assumes the worst: one outage, which joins that of the next
row. With rows of 10 s, that can double the budget. `fit` states [both ends](fit.md#fitting-a-model-to-a-trace). Record short rows, or sequence numbers.

| In the file | Outcome |
|---|---|
| A count that keeps rising | Refused until `totals` is given, either way. Totals count from 0, or from the first row if that holds three intervals' packets or more. |
| A count of packets that keeps falling | Refused as totals with the newest first, unless `totals = false`. |
| All three counts, which do not add up | Refused with the line. Name the two to trust. |
| A negative loss, or more received than sent | Late packets, taken off the losses of the two rows before. The rest are duplicates, with a note. |
| One count that keeps rising, beside one that falls back by over 8 packets in all | Refused, unless `totals = false`. |
| A loss of -1 that follows no loss or comes twice running, or a word such as `timeout` beside no loss | Refused with the line. Write those packets as lost. |
| Rows that sent nothing in mid-file | An outage, with a note, unless the rows beside them hold their packets. One repeated reading of totals is none. |
| Rows that sent nothing at the start | The same, if they are more than two. If the sender had not begun, remove them. |
| Rows that sent nothing at the end | The same, with as many packets as `sent` lacks. If the sender had stopped, remove them. |
| A row that sums up others, wherever it stands | Left out, with a note. One in mid-file that makes up for the silent or missing rows before it is kept, unless the table has other sums. |
| Another row that begins with a word, such as `Average`, where the rest have a time | Refused with its line. |
| A last count that has lost digits, with no line break after it | Refused as cut off. Remove the line, or end it. |
| A percentage or a rate, by its heading or unit | Refused. |

### Tables of sizes

`video.sizes` names a table with each layer's own bytes, one row a segment. Sum a list of frames or
files into that shape first.

```toml
[video]
sizes = "encoder.csv"
columns = ["base_360p", "layer1_720p"]   # base first, by heading or number
```

`columns` is needed unless the headings are just `layer1`, `layer2` and on, with or without
`segment`, or there are none. Without headings, a first column that counts up from 0 or 1 is the
segment's number. From eight rows on, a column that rises like a clock or stays at 60 or less needs
`columns` too. So does a table whose first column rises from 0 otherwise, or alone rises by even steps, one with a column that sums up the others, or one under a comment or title that could be its headings.
A first row such as `0,1,2` is headings, and so is one whose numbers `columns` names. One such as `360,720` or `300000,700000` is refused until then. No column can be named twice.
A layer that numbers the rows is refused, and so is a last size that may be [cut off](tables.md#counts).

Segments must be in order, with none missing. Unless they are numbered, a row of sums or one labelled as a
summary is refused, and so is an unread column that skips, has several rows for each value, or is a time that does not step by `segment_ms`. Another unit is
always refused, such as `kB`, `kbps`, `K` or `bandwidth`, in a layer's heading, a title, a comment, or a row or column of units.
Such a column may belong to a column headed just `bitrate`, `total_bitrate` or `video_bitrate`. A note gives the bitrate that the rows make at the scenario's `segment_ms`.

## Details that the manual leaves out

- Titles, `# comments`, a row of units and any line ending are read. Quotes follow RFC 4180, and headings match in any case. `column = "#2"` is always the second column.
- In `where`, `"!"` takes the rows with any value. Without `first`, the first number is the lowest received, or 0 if all are below `sent`.
- `surplus = "late"` mends losses up to two rows back, or within both 5 s and 1,000 packets. `"duplicates"` is safe for either cause.
- A packet counts as lost if the file shows it to be over half a second late. A queue that grows slowly shows only beside a column of delays, or of the times of sending.
- Without `sent` or times, an outage hides whole turns of 65,536 packets. Without times or numbers, nothing shows a row that was never written.
- In ping's recipe, `-S` keeps it sending while its link is down, and the last command prints the true interval because ping may send more slowly than asked.
