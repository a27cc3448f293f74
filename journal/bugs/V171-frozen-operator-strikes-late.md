# V171: After the operator's machine has frozen, its faults strike late and count as on time

Status: fixed
Found by: an independent tester, a model.

## How it showed

The operator froze with its clocks for 6 s. Kills of both towers at 8 s then struck at 14 s, after the run. It was a plain `kept`, and its log had them at 8 s.

## Cause

The drill went by the operator's own clock, which nothing corrected. Supervisors learnt the run time only from it, and only shortly before a fault.

## Fix

The operator takes the towers' time if both are ahead, or one while the other is silent for 2.5 s.
It drops the readings that it held, and vouches for nothing earlier. Each fault's supervisor also gets the run time before air. So an order that leaves
between a thaw and the towers' next answer is recorded at its true time, and none strikes after the last deadline.

Our first fix corrected only the drill, and left the operator's answers to be outvoted. [V172](V172-stale-operator-hides-a-crash.md) and [V174](V174-stale-operator-outvotes-a-tower.md) showed that they are not always.
An operator that fell silent instead would keep restarted towers from taking the time from their disks.

## Cost

One more message for each fault. A tower whose clock runs fast now takes the operator along if the other tower is lost.

## Test

The case V171, and `OperatorsLagTest`.
