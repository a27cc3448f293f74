# N401: A tower that was down in a host's time away counts as its witness

Status: fixed
Found by: an independent tester, a model, who tried to break the fix of [Q308](Q308-short-fetch-is-kept.md).

## How it showed

One tower was cut off from the collectors. The other was down while a host's start hung, and then came back. `run` said `kept`, and the first tower's reports later made it `broken`.

## Cause

The rule took one number from both towers: how far any of their reports reached. So a hole before that counted as witnessed.

## Fix

A host's time away is witnessed if one tower has records all through it, and for 2 s more. It is also enough that the reports of both towers reach past it, since no other word can then come.

A tower that ran and could not hear that host still counts. That is [N406](N406-a-deaf-tower-is-a-witness.md).

## Cost

If one tower is lost for good, and the other restarts while a host is away, the run is `incomplete` until that host is written off.

## Tests

`PartialEvidence.ATowerIsNoWitnessOfATimeInWhichItWasDown` and `PartialEvidence.BesideADeadTowerTheOtherMayBeDownAtAnotherTime`.
