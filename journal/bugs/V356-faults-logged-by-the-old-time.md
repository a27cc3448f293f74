# V356: After the operator and both towers freeze together, faults are logged late

Status: fixed
Found by: an independent tester, a model, and repeated by another.

## How it showed

All three froze with their clocks for 4 s. The scenario's kill at 9 s left its host `down` in segments 9 and 10, and was logged at 13 s.

## Cause

The keepers of the time outvote the hosts, so run time loses the freeze. A supervisor kept the time that it was told before air, and took an order from behind that for one that was long on its way.

## Fix

The order looks the same if only the operator froze, and then the supervisor's time is the true one. So believing the order would bring back the false `kept` of [V171](V171-frozen-operator-strikes-late.md).

The supervisor of each node that the scenario strikes now asks the operator for readings, as a host does. The operator gives one only once the towers have agreed to it.
Only a reading puts the supervisor's clock back, and no further than its upper bound on run time.

## Cost

One more link, and a question each second, for each such node.

A fault that strikes within about a second of the thaw comes before the first reading, and is logged by the old time. The hosts go by that time too, for 4 s.
A host that is killed later in those seconds is logged by the new time, although it had played further.

## Test

Case V356, and `OrderClockTest`. The case's kill was moved from 9 s to 12 s: the hosts seal up to segment 8 before they go back, so a second's delay could have left it no `down` to compare with.

## The `feed` misses after such a thaw

A tester killed a host 2.5 s after the thaw, and in 3 runs of 14 it had sure `feed` misses to the run's end. We ran that five times, with 17 segments and the kill at 2 to 3 s, and it showed once.

The hosts keep their own time until the keepers have insisted for 4 s. In four runs the new process took the keepers' time, and lost nothing more. In the fifth it took the old time,
which by our reading came from the other host. The keepers then had to insist to it for 4 s of its own, so it missed segments 9 to 12, and was right from 13 on. A shorter run ends within that.

Those phones did miss, and all five runs were `broken` by the freeze itself, so no verdict is flattered. We left it, since both cures are worse:

| Not built | Against |
|---|---|
| A new process gives way at once to keepers that are behind it | That is how it begins in the past beside a tower that has just thawed, as in [V355](V355-host-begins-in-the-past.md). |
| Misses are in doubt while the keepers dispute the clock | The other host's misses, which the freeze did cause, would be in doubt too. |
