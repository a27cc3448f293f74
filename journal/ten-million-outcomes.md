# Ten million outcomes a second

Nothing behind the hosts may fall behind a city's audience, or get slower as a match goes on. The verdict of 120 segments
is due 15 s after the last deadline.

Figures are from eight vCPUs of a Zen 4 machine whose other 24 were busy, so compare only within a table. "Before" is
`6b7b2a3`. `synthetic_run` and `collector_bench` make the load: ten million phones, 120 segments, 64 hosts, and a tenth of
those away for a third of the run. Their outcomes compress as those of Kestrel Arena at 990 slots do, to 0.15 bytes each.

## What was no bottleneck

We expected the collectors to be first. But ten million outcomes are 1.5 MB, in 64 batches of 23 kB, and no limit is near.

| Hosts | A collector, before | After | From the last report to the operator's disk |
|---|---|---|---|
| 64 | 11% of a core, 37 MB | 6%, 37 MB | 0.06 s |
| 500 | 17%, 76 MB | 13%, 76 MB | 0.2 s |

They gained only because they unpack each batch to check it (see 2). Offered ten times the rate, the whole path carried 64
million outcomes a second, with all hosts and the operator in one process, and collectors at 43% of a core.

## 1. The live page

Each update judged the whole run anew, on one thread, and was then served for twenty times as long. At segment 120 that is
13 s of CPU, so by that rule the page would stand still for four minutes, and ever longer after.

Counting each segment once is easy until reports come late. A host that was cut off delivers half a minute at once, and its
batches can change what the others' missing slots mean. We considered:

| Design | Why not |
|---|---|
| Go forwards only, and never look back | A short cut stays on the page as unreported |
| Wait at the first segment that lacks a report | The page freezes just when there is a fault to watch |
| Copy the whole tally, and add the unfinished segments to the copy | 570 MB for each update |

The phones' histories are all of that size, and each host's are independent of the others'. So they advance host by host,
as reports come. The rest is small, and is copied: settled segments are counted once, and open ones again at each update.
At most 53 segments of this crowd stay open, so a host that never returns holds up nothing.

| Segment, of 300 | 12 | 96 | 124 | 148 | 164 to 204 | 208 | 300 |
|---|---|---|---|---|---|---|---|
| Six hosts | Here | Here | Away | Away | Away | Back | Here |
| Seconds for an update, four segments on | 0.65 | 0.67 | 1.15 | 2.1 | 2.7 to 3.3 | 0.72 | 0.72 |

Over 5,400 segments, with an update every 40, it took 3.0 s at segment 80 and 3.5 s at the end, and 5 to 7 s while hosts were away.

## 2. The verdict's pass

`report` took 8.4 s, and 14 s of CPU. That met the goal here, but left little for a slower machine and for the 3 s that
`run` waits on a dead tower.

| In the profile | Share before | Change |
|---|---|---|
| Unpacking a byte into layer and cause, by division | 24% | A table |
| The phones' histories | 19% | No branch on the layer, and a thread of their own |
| Looking for harm, and for a layer that does not fit | 12% | One vectorised pass finds each field's highest value, and most hosts need no more |
| Summing up by phone number, which jumps from host to host; 32 bytes a phone to find the worst 1% | 6% | By host and seat, keeping only those that may be among the worst |

It now takes 4.6 s, and 9 s of CPU. The vectorised pass was first written as a plain loop over bytes. GCC 12 unrolled that
instead, and it took 22%, more than the loops that it replaced. With a vector type it takes 4%.

The histories are now the slowest stage, at 2.5 ns an outcome. Two ways past that were built, and timed in turn:

| Histories | `report` |
|---|---|
| **One plain loop** | 4.6 s, 4.1 s |
| Three loops: without branches, vectorised, and for the few troubled phones | 4.1 s, 3.7 s |
| The hosts shared between two threads | 4.0 s, 3.5 s |

Half a second was not worth either.

## 3. Erasing an old match

A collector forgets a collected run four runs later, and did so in one transaction, on the thread that commits reports.
Debian's SQLite also overwrites each page that it frees. For 300 segments, 450 MB, that took 2.0 s and wrote 470 MB to the log.
A match is 18 times that, on all three collectors at once, and a disk without 8 GB to spare could never have been cleared.
Without the overwriting it took 0.3 s and 5 MB. It now also goes 32 segments at a time, between other commits.

## A real run

A scenario of 8 slots of 16 bytes decodes in 0.3 µs a phone, so eight vCPUs can really play ten million. `run --force` had 64
hosts on them for 120 segments. At 40 s, three hosts were killed for 20 s and three cut off for 30 s, and a tower and a collector
died for good.

The page moved every 3 to 7 s, and showed the late reports when they came. The verdict came 9.5 s after the last deadline, of
which judging took 7. Nothing was unreported. In segments 8 to 15, before any fault, 8 million outcomes
were missed and the page took 10 s. We did not find why; the cores were not the run's alone.

## What is left

The verdict still reads the whole run after its end: 187 s and 950 MB for a match of 54,000 million outcomes. The live page's
count could stand in for it, but only with proof that no report, plan or logged fault had changed a settled segment since. The
verdict would then have two ways to be made, and `report` only one. We kept the one.

`export` writes 16 million rows a second through a pipe. A match would be 2 TB.

## A smaller crowd for `simulate`

A bound that needs no model was the first idea: each phone is an independent draw, so 38,000 in every group fix a share near 99%
to 0.1 points. But that asks for 510,000 phones of Kestrel Arena, however long the run. The planner's risk already knows about
seats, fades and traces, so we ask it for the same plans with fewer phones. That names 20,000, and 2,000 for the whole match. It sees
no events, so those scenarios get no advice. For six examples, the crowd that it names gave the verdict of 200,000 phones,
and every share to within 0.02 points.
