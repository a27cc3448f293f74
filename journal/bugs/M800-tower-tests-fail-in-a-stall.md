# M800: The towers' unit tests fail when the whole machine stalls

Status: fixed
Found by: stopping each test's processes for 3 s at a time.

## How it showed

`Towers.StayOffAirWhereTheirVideoIsNotThePlannedOne` failed, and `Towers.ASecondRunTakesNothingFromTheFirst` did not end in time, in 2 runs of 2.
Shorter stops failed `Feed.ATowerWithNoNewSlotsIsNoNews` too, by using up its wait for a heartbeat.

## Cause

It is the tests' fault. They expect slots on air, and a stall that outlasts the lead rightly costs those.

## Fix

They run on a [clock that leaves out such stalls](../decisions/test-clock.md). Their demands are unchanged.

## Cost

Each reading of the product's clock loads one pointer more.

## Test

`TestClock.LeavesOutAStopOfTheWholeProcess`. There is no case, since the product was right.
