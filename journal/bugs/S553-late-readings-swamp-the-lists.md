# S553: Late clock readings swamp the lists of reports

Status: open
Found by: the trial on 1,000 machines in [trials-0.6.md](../trials-0.6.md).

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

## Why it is open

The cure changes how reports are stored or copied, and there was no second large cluster to prove it on. The candidates:

- A late reading travels in the host's next batch, and gets a record only if none follows. That removes the writers, but needs a new format of reports.
- Offers list only the writers that have changed. That leaves the operator's own costs.

To hold readings back and report one for many batches is no cure: a crash would then leave all those batches in doubt.

## Test

`tests/cases`, case S553, which shows the repeats in offers.
