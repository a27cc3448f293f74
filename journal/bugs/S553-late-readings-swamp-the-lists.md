# S553: Late clock readings swamp the lists of reports

Status: fixed
Found by: the trial on 1,000 machines in [trials-0.6.md](../measurements/trials-0.6.md).

## How it showed

A run of 600 segments on 991 hosts ended `incomplete`. The operator's copy lacked the last five segments of every host, though the collectors had
acknowledged them within 8 s of the last deadline. `run` waited for 90 s, and then took 50 s to judge. A `report --cluster` got no further in its 30 s.
The collectors' machines, of two cores, were 86 to 96% busy.

## Cause

A batch that is sealed before a reading of the clock confirms it gets a record of its own later. That was meant for faults: 200 hosts on one machine
made 340 records of any kind in 300 segments. Here readings came late for a tenth of all batches or more, even with no fault, and there were 134,253 records.
Why they came late is not traced. The operator answers every host in the same moment of each segment, through a tunnel.

Each record is a writer of its own, and all of these take time in proportion to the writers:

- An offer and its answer, which list every writer of a run that has changed. Each collector makes five a second to the operator.
- The operator's look at what is still owed.
- The check of each segment's rows against their lists, when a run is judged.

So the cost of a segment grows all through the run, and a whole match on so many machines would fare far worse.

## What was tried

Three collectors were given the operator's file, of 702,900 reports, on six cores of one machine.

| `report --cluster` | 8e6c01b | With looks held to a fifth of the loop's time |
|---|---|---|
| Into a copy that lacks five segments: seconds until it has them, in turns | 15.4, 16.0, 16.9 | 7.5, 8.2, 7.8 |
| Into an empty directory: reports after 40 s, once | 69,632 | 73,728 |

That change is kept. I had taken the looks for the whole cause, and the second row refutes it.

## Fix

In format 6 a process numbers all its marks under one id, as it does its batches. A list then names them by one range, so a host has two entries however long
the run is. Readings have numbers of their own, so the operator's looks at what is owed do not read them. The verdict keeps 48 bytes of each.

| Option | Why not |
|---|---|
| A late reading travels in the host's next batch | A crash before that batch loses it, and other marks would still be writers |
| Offers list only the writers that have changed | That leaves the operator's and the verdict's costs |
| One reading for many batches | A crash would leave all those batches in doubt |

Three real collectors were given made-up reports of 991 hosts with two phones each, and a late reading for every batch. Each size ran once, with default
options, on four cores. Builds and tests shared those, above all with the larger.

| Segments | Reports | `report --cluster`, into a directory with only the settings | `report` alone | Unreported |
|---|---|---|---|---|
| 540 | 1.1 million | 25 s | 5.5 s | 0 |
| 5,400 | 10.7 million | 403 s | 71 s | 0 |

The larger took 1.9 GB, since the verdict reads all readings at once before it packs them.

`bench/stock_cluster.cpp` repeats that on a real store too, so that `report --cluster` can begin with no directory. With default options it copied all 10,714,593 reports
of 991 hosts and 5,400 segments, and all plans, in 216 s. The run was `kept` and collected. Each collector's file had 557 MB, and its offer 60 kB.

Cachegrind counted the operator's work, for 10 hosts with every reading late. The collectors' work was not counted.

| Segments | An offer | Instructions to fetch and judge | To judge alone |
|---|---|---|---|
| 540 | 673 bytes | 1.97 billion | 0.34 billion |
| 5,400 | 673 bytes | 7.96 billion | 3.17 billion |

## Cost

A format. Why readings came late on the 1,000 machines is still not traced, and the fix was not run there.

## Test

`tests/cases`, case S553, and `Collectors.TenTimesTheMarksMakeNoLongerList`. The case used to demand that an offer repeat no unchanged writer, which was
one of the cures above and not the bug. It now counts the writers in an offer while every reading is late.
