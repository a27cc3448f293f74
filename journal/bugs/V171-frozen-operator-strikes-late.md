# V171: After the operator's machine has frozen, its faults strike late and count as on time

Status: fixed
Found by: an independent tester, a model.

## How it showed

The operator froze with its clocks for 6 s. Kills of both towers at 8 s then struck at 14 s, after the run. It was a plain `kept`, and its log had them at 8 s.

## Cause

The drill went by the operator's own clock, which nothing corrected. Supervisors learnt the run time only from it, and only shortly before a fault.

## Fix

The drill and the log follow the towers, if all that answer are ahead. Each fault's supervisor also gets the run time before air. So an order that leaves
between a thaw and the towers' next answer is recorded at its true time, and none strikes after the last deadline.

The operator's answers about the time are not corrected, since one tower with a fast clock could then outvote everybody through it.

## Cost

One more message for each fault.

## Test

The case V171, and `OperatorsLag.IsWhatAllTowersShowThatStillAnswer`.
