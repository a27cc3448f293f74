# J211: A freeze goes unseen if the way back to the host lastingly slows by its length

Status: open
Found by: a fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host froze with its clock for 0.19 s, and from then on all that went to it took 0.2 s longer. With 0.15 s to decode, all later segments counted as on time, and the run was `kept`.

## Cause

Questions seem to take longer, and answers come when the host's clock expects them. The host puts that down to its uplink. The delay may exceed the freeze by 50 ms and the quickest round trip.

## Fix

None is possible without doubting a single fault. Take a second history with no freeze, in which all that the host sends takes that much longer. From then on, every message leaves and arrives at the same
times, by its sender's and its receiver's clocks, in both. So a rule that doubts the first doubts every slow uplink. That rule was the first one built, and it was the bug C35.

Those phones decoded in the time that they were given, so the error hides no miss: they count as reached where they should be absent. A clock that does not freeze with the machine would settle it.

## Cost

None.

## Test

`tests/bugs`, case J211, which is expected to fail.
