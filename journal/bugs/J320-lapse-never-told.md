# J320: Late decodes stay confirmed if the host never hears of its frozen tower's lapse

Status: fixed
Found by: the fixer of J210, who is a model.

## How it showed

As [J210](J210-members-frozen-at-other-addresses.md), but the tower died before the network returned. Three segments that were 2 s late counted as on time, and the run was `kept`.

## Cause

It is what the fix of J210 left: the tower must learn of its leap and tell the host, and the host's mark must reach a collector. By reading, the same happens if the host dies first,
or if `run` ends the run first. In one trial in which the network returned after the host's last segment, the mark came in time.

## Fix

Members second a tower so that a run outlives the operator and the other tower. So their word is now enough only if the other tower was indeed off air, which its own records show.
A reading says for how long only members have seconded it, and a batch that rests on such a reading says so. [Confirmed deadlines](../decisions/confirmed-deadlines.md#a-tower-that-only-members-second) has the rule and its rivals.

## Cost

Without the operator and one tower, each batch has about 25 more bytes. If the operator is gone and two running towers cannot hear each other, a decode needs a reading from both, or waits until they can.
If the operator is gone and a tower dies for good in the 3 s before the last deadline, the last segments can stay in doubt.

## Test

`tests/cases`, cases J320 and M402. `HostClocksTest.OneTowersWordIsEnoughOnlyIfTheOtherDidNotOutlastTheDeadline`.
