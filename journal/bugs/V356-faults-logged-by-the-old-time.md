# V356: After the operator and both towers freeze together, faults are logged late

Status: open
Found by: an independent tester, a model, and repeated by another.

## How it showed

All three froze with their clocks for 4 s. The scenario's kill at 9 s left its host `down` in segments 9 and 10, and was logged at 13 s.

## Cause

The keepers of the time outvote the hosts, so run time loses the freeze. A supervisor keeps the time that it was told before air, and takes an order from behind that for one that was long on its way.

## Fix

None was built. The order looks the same if only the operator froze, and then the supervisor's time is the true one: see [V171](V171-frozen-operator-strikes-late.md).
Believing the order would bring back that false `kept`. The supervisor would have to ask the towers too, and vote as a host does.

## Cost

None.

## Test

Case V356, which is expected to fail.
