# Reading traces and sizes without guessing

## The problem

Thirty-one small files, laid out as real tools write them, were given to release 0.2.0 (0131134). A
trace that lost 10% came out as 0%, 1% or 100%, and a table that needs 51 slots was planned in 3,
all with status 0. There were three causes:

- Each line chose its own separator and lost its trailing empty cells, so one empty note made the
  headings "too wide", and they were dropped.
- With no heading to go by, the first column was read. It is usually a frame number, which has no
  gaps.
- Sequence numbers were taken to start at 0 and never wrap.

## What replaced it

A table is split once, by libcsv, with one separator. Then a column is read only if it is named or
is the only candidate. The heuristics that remain are nearly all reasons to refuse: a wrong refusal
costs the user one key, and a wrong reading costs a wrong plan.

Debian has two CSV libraries for C or C++. fast-cpp-csv-parser fixes the number of columns and the
separator at compile time, so it was not tried. libcsv leaves the separator to us. Each of five is
scored by the values that it sets apart in the first 64 KiB. That is needed because `0;-61,5` and
`1,0,ok; mark` both hold two separators.

## What a second round found

With all 31 right, about 65 more files were invented and read by both versions. The new reader
still gave a plausible wrong rate for a dozen.

| File | Read as | Now |
|---|---|---|
| A row for every packet, its loss shown by an empty, negative or `NaN` time, or by `no` | No loss | Refused |
| tshark's summary lines, or a frame number and a time | No loss | Refused |
| Two streams or receivers in one table | No loss | Refused |
| `retry,lost`, with `yes` or blanks under `lost` | The column `retry` | Refused |
| Counts with a last row of totals | Each loss twice | Refused |

The first attempt listed words that mean "lost". The rule that replaced it needs no list: numbers
with no gap at all are suspect if any other column marks some rows out. Its price is that a
lossless capture with RTP's marker bit beside it needs `column`.

Dropping every column whose heading mentions a time or a total was also wrong: `S1` and `T1` are
spatial and temporal layers. A column is now left out only if its whole heading says so, and refused
if a part does.

## What cannot be told

- A sender that starts again up to 3,000 numbers ahead looks like an outage. RFC 3550 has the same
  limit.
- Without headings, a frame number that a display filter has thinned looks like a sequence number,
  if it is the only column that rises.
- A last row of totals without a label is one more row.

## Counts

Giving each row its own share of time is right for a stream whose rate varies. But iperf3 counts a
loss only when the next packet arrives, so an outage of a second reads 0 of 0 and then 250 of 500,
and by rows it would last half a second. Laying all packets end to end at their mean rate gets that
right, and keeps the file's own totals. It fails the other way for a quiet row that loses its few
packets, so rows below half the mean are scaled up.

## Size and speed

The aim was a smaller reader, and it was missed: 1,146 lines against 564. The library removed the
quoting, which was little of it. Wraps, strays, restarts, counts and the refusals above are new.

`fit` on the largest files, one run each on a busy Zen 5. Parsing once costs memory, since 0.2.0
kept only a row at a time.

| File | 0.2.0 | Now |
|---|---|---|
| 10,000,000 flags, one a line | 1.5 s, 57 MB | 0.8 s, 295 MB |
| The same in one line | 1.6 s, 343 MB | 0.5 s, 98 MB |
| 9,000,000 rows of five cells, 241 MB, with wraps | Refused | 2.3 s, 833 MB |
| 250 MB of commas | 7.4 s, 4.4 GB | Refused in 2.5 s, 781 MB |
