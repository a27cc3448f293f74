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
