# Sharing a simulation among threads

## The problem

`simulate` should reach 80% of linear speed-up in bounded memory. A segment has work that one thread
must do before any phone can listen: making the source, planning and encoding, about 2.4 ms for
Kestrel Arena. Every thread that plays any of its phones must also read its headers. Runs come in two
shapes: few segments with many phones, and a sweep's or a small cell's many segments with few.

## Options

- **Together.** All threads play one segment, then the next. One copy of the packets is in the
  cache, and threads stand idle while the next is encoded. It is `simulation-together.patch`.
- **A segment each.** A thread encodes a segment and plays all its phones. Alone, this wastes the
  tail: 30 segments on 16 threads are two rounds with two threads idle, and one segment uses one
  core. So a thread that finds no segment left to begin takes phones, 64 at a time, from others'.

Kestrel Arena on 16 threads of an Emerald Rapids Xeon, three alternating runs. Other jobs kept
about half of the machine's 32 cores busy, or more, so compare only within a column.

| | 40,000 phones, 30 segments | CPU | 1,000 phones, 1,200 segments | CPU |
|---|---|---|---|---|
| Together | 4.10, 2.55, 1.92 s | 21.4-21.6 s | 8.79, 5.53, 5.18 s | 34.8-40.3 s |
| A segment each | 3.42, 2.82, 2.05 s | 21.5-22.1 s | 5.16, 3.96, 2.77 s | 29.7-30.1 s |
| One thread | 20.58 s | 20.7 s | 28.53 s | 28.8 s |

We expected sixteen private copies of a 2.7 MB segment to cost cache misses. They cost 1 to 2% of
CPU at most. With many phones the two are level, and with few, a segment each takes 53 to 72% of
the time. We kept it. We did not build a third way, together with a thread that encodes ahead: it
would still have every thread read every segment's headers.

## What limits it

On 8 threads the default run took 3.00, 3.13 and 3.61 s on that busy machine: at best 86% of linear.
The threads add 4 to 7% of CPU at 16. The rest is serial, and does not grow with the run: the first plan,
0.2 to 0.4 s, and the page's predictions, which took 0.23 s until each curve got a thread, and
0.11 s since. Against 20 s of phones, that alone holds 30 segments to about 75% on 16 cores, by
Amdahl's law; 300 segments would allow 97%.

A later build, with faster phones and about 20 cores idle, did worse than that. One thread took
16.29 s. Sixteen took 1.72, 1.87 and 1.89 s, which is 59% of linear at best and misses the goal. For 150
segments they took 6.05 s for 81.9 s of CPU, which is 85% of sixteen cores. The two lengths put the
serial part at about 0.65 s. Only planning on several threads would remove most of it.

## A wrong guess about memory

The pool holds one segment for each thread, so memory had to be flat. We measured anyway, and 3,000
segments on 4 threads peaked at 808 MB. Nothing leaked: with glibc's `mmap` threshold pinned low it
was 80 MB, at 2.9 s more system time. The packets come from the aligned `operator new`, which asks
the heap for the size plus the alignment, and gives the trimmings back. Small blocks settle in those,
so the hole that a segment leaves is just too small for the next. Aligning by hand inside an ordinary
block brought the peak to 62 MB, and 61 MB for 12,000 segments. Towers use the same allocator.

## Details that the manual leaves out

- Losses depend only on the seed, the phone and the time, so a phone meets the same fades under another spread or deadline, or with a further event. Under another budget it keeps
  its traces and its longer fades.
- `explain`'s replay equals the recorded outcome, unless that records a fault of the rehearsal: the phone was late, absent or `in_doubt`, or its process failed. A video's `files` must still be in place.
- `export` orders its rows by segment and then by phone. An unreported outcome has no row, and the status is 2 if there is none or if damage has cost rows.
- Under a spread, a host may decode before the block's air time is over. That is why `latency_ms`, and not `decode_ms`, should size a deadline.
