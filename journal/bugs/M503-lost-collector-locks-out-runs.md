# M503: With one collector gone, `run` soon refuses every run

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

A collector was gone, and a host lost its disk in a run of 5,100 segments. Two runs later `run` said "Fetch them first", and no fetch helped.

## Cause

Only a collected run left the store, and since O9 that takes the word of all three collectors. But the store holds plans, and the
missing collector can add none.

## Fix

A fetch notes when its directory has every plan of a run that has left the air, and all that two collectors hold. The store may then
drop the run for room, after all collected ones. It is still not collected, and the collectors keep its reports.

The older note of copied plans would not do: a glance at a run on air leaves that too, as in S6.

## Cost

Once the store has dropped such a run, only its directory can fetch the third collector's reports. The fetch says to keep it.

## Test

`KeptRuns.ARunWhosePlansAreSavedLocksNoneOutAndGoesOnlyForRoom`. `tests/cases`, case M503.
