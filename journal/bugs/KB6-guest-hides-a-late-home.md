# KB6: A guest hides the late decode of a home that lacked a slot, or is silent

Status: fixed
Found by: a model's reading of e09af1e2.

## Cause

A late try at home went before a guest's decode only if the home had the whole block. And a home that was no longer fed at the run's end was not waited for, however long it had played without reporting.

## Fix

A batch names the phones that it began while they were present, and was late with. Those count first, whatever slots were missing. [KC1](KC1-guest-hides-a-relabelled-miss.md) has the same fix.

A parent records the segments that its child had sealed while no collector took them. If such a batch is lacking and a stand-in played that host's phones, the run is `incomplete` until the host reports or is written off.
So it is if the collectors have lost reports of that time, as after a restore.

A host that vanishes while its reports flow may have had a late try in its last second. It leaves the same evidence as one that had none, so its guests count.

## Cost

Where a feed fails a heavy crowd, the last cohort of each receiver stays a miss although a stand-in decoded it.

## Tests

`StandInsTest.ALateTryAtHomeStandsIfASlotWasMissingOrTheFeedGotTheBlame` and `StandInsTest.ALostHomeIsAwaitedIfItsParentKnowsOfABatchThatGuestsWouldReplace`. We have no run of the real programs that shows it.
