# KC6: A host's one kind of doubt decides about all its phones

Status: fixed
Found by: a model's reading of e09af1e2.

## Cause

A run is `broken` only if a group falls short however its doubts turn out. At best a doubtful phone was absent, or else on time if only its clock lacked a reading.
The verdict took all phones of a host for the second kind if that host's doubt was about its clock, and none otherwise. So a sure shortfall could be `incomplete`, and an open one `broken`.

## Fix

It counts the phones that reached their target by an unconfirmed clock, seat by seat. Stored runs keep the earlier count. It costs nothing where all clocks are confirmed.

## Test

`VerdictTest.OnlyAPhoneThatReachedItsTargetMayHaveBeenOnTimeByAnUnconfirmedClock`.
