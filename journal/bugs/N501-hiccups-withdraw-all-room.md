# N501: After a few hiccups, idle hosts refuse a slow host's phones for up to 48 s

Status: fixed
Found by: an independent tester, a model, in trying to break 14e03db8.

Three nearly empty hosts all stood still for 150 ms, five times in 23 s. Then one kept stopping briefly. Its phones were out for 10 or 11 segments in a row, while the other two idled.
Without the hiccups they were out for one.

## Cause

Any failed turn took a host's room away for a wait, even if it had no guests. That wait doubles up to 48 s, and only as long a calm resets it.

## Fix

Only guests that a host has failed start that wait. Otherwise it offers its room as soon as it has played all its own seats in time.
The wait also kept two faulty hosts from passing guests to and fro. So a host whose claim has lapsed in the last 5 s now gets only what others cannot take.

## What is left

A host that has again and again been late with guests, or lost their receiver, still waits for up to 48 s, even if nobody else has room.

## Test

`StandIns.HelpAHostThatKeepsStoppingAfterAllHadHiccups`, `TrackRecord.TakesGuestsAfterOneGoodTurnUnlessItHasFailedGuests` and `StandInCollector.GivesAHostThatLatelyFailedOnlyWhatOthersCannotTake`.
