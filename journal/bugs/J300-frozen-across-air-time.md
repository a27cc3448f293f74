# J300: A host that freezes with its clock before it learns the start has a failed feed

Status: fixed
Found by: a fixer of the verdict, who is a model, from a tester's lead about slow resumption.

## How it showed

A ready host froze with its clock for 9 s, from before the start was fixed. The four segments that it slept through were `feed`, and the run was `broken`,
2 times of 2. Its resumption was not called slow, since the wait for a parent begins that count anew.

## Cause

A freeze shows as a leap of the run time, and a host that has yet to learn that sees none. So it placed those segments in the time for which it had waited for the start,
when it heard everybody and got no slot.

## Fix

A host with a way to a tower hears of the start before any slot is due. If one that is older than the start still seemed to wait at air time, that wait is a stall, and what it
lacked then is in doubt.

It is no proven pause. A link that holds everything up for as long looks the same, since nothing in the wait is a round trip.

## Cost

Such a run is `incomplete`, where a freeze on air leaves it `kept`.

## Test

`tests/cases`, case J300.
