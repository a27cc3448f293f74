# V355: A host's crash becomes `paused` if a peer has only just thawed

Status: fixed
Found by: a model's reading of the fix of [V172](V172-stale-operator-hides-a-crash.md), and then a model's test of 1033be44.

## How it showed

The operator froze with its clock for 4 s, and thawed as a host aborted. The towers were slow to correct it. In 3 runs of 3 the host's gap was `paused`, and the run `kept`.

## Cause

The new process took the operator's time, and so answered for segments that were over before it started. It took its correction for a freeze of its own machine.

## Fix

A leap excuses those segments only if the process is older than the run, or if a peer that never leapt had agreed with its clock. Otherwise it works out its start again, by the corrected clock.
What lies before that is `failed` if its predecessor failed and it has had no turn since. In any other case it is `in_doubt`, since its machine may have frozen along with the peer's.

| Not built | Against |
|---|---|
| Wait for a second peer's time | There may be none, and every restart would take longer. |
| Begin again as a new incarnation | The first one's record contradicts the gap, which would be unreported. |

## Cost

A host that restarted and then freezes, for longer than it had run, can have part of that freeze in doubt. That takes a freeze which all its earlier peers share or miss.

## Test

Case V355, and `LeapAfterAStartTest`.

## Still open, with no case

By reading, a batch that the process seals before its correction can still be excused. It would have to hear only stale peers for about two segments.
