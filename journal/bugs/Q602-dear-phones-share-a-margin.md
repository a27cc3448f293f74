# Q602: Dear phones share one cohort's margin, and are `missed` with CPU to spare

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

One phone in twenty took 40% of the margin. In a calm run, 203 of their 500 outcomes were `missed`.

## Cause

A cohort is sized by the mean recent phone, so several dear ones shared one. It overran by its own work, and so got no second try.

## Fix

The late phones of such a cohort are played again one by one, from scratch and under the same two limits. One that overruns alone is still missed, and so is a cohort that was stopped.
The script now misses none, and plays 347 of 10,000 outcomes twice. That work is lost, so a crowd of this kind that fills its machine has less slack than sizing says.

## Test

`Receiver.PhonesThatOverranOnlyByEachOthersWorkArePlayedAgainOneByOne`.
