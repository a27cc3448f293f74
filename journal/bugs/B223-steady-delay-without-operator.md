# B223: With a steady delay, the operator's death leaves every outcome in doubt

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

Packets between towers and hosts took 60 ms, and phones had 50 ms to decode. The operator was killed, and all 320 outcomes were `in_doubt`.

## Cause

The blocks' clocks stayed as tight as the operator had left them. A tower's reading is looser by its question's way, which was more than a decode had to spare.

## Fix

A reading of the operator proves how long another peer's last answer took at most. The quickest round trip, less the least such bound, is time that every question spends on its way, and
it is taken off that peer's readings. Relays pass the result on, so the hops do not add up.

The bound is lowered and the reading's instant stays. To date the reading later would confirm a decode that followed a freeze on the question's way.

We also thought of taking the host's own bound for a reading whenever an answer arrives as late as usual. That needs a usual lateness, and one that is measured too low hides a freeze.

## Cost

None. A host that never heard the operator, or is as far from it as from its parents, learns little of the split. Its blocks' clocks are then looser too, which covers part of the way.

## Test

`tests/cases`, case B223. `ClockEstimate.AReadingShowsAFreezeAndNotTheWayOfItsQuestion`.
