# M600: With many hosts to a core, `run` accepts a crowd that misses its deadlines

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

Kestrel Arena at 1,000 slots and a spread of 950 ms, with `--fit`, on 20 hosts of two receivers and two cores. Release 0.5.0 chose 3,200 phones and missed 46% of their outcomes.
Commit bd983b5, which times real receivers, chose 970 and missed 25%.

## Cause

The nodes took 1.2 to 1.4 of the two cores, and sizing counted 0.4. They also outrank the receivers, and the last 50 ms lose more to them than their mean share.

## Fix

Sizing counts what the nodes were measured to take, and counts hosts for more as the margin shrinks. This layout is refused, with its hosts as the cause.
[The design](../decisions/run-sizing.md#what-the-nodes-cost) has the runs.

## Cost

The usual two hosts leave the phones about a quarter of a core less, which is a seventh of two cores. The figures for the nodes are still one machine's.

## Test

`tests/cases`, case M600, and `Sizing.LeavesPhonesOnlyWhatHostsLeaveOfAShortMargin`.
