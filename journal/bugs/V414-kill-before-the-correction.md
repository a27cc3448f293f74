# V414: A kill before the clock's correction hides a crash

Status: fixed
Found by: a model's test of 11b067f0. 1033be44 has it too.

## How it showed

A tower froze with its clock for 4 s, and thawed as a host aborted. All others who knew the time paused for about 0.5 s. The host's next process took the tower's time,
and was killed before its correction. In 3 runs of 3 the whole gap was `down`, and the run `kept`. If the tower's clock goes on, the run is `broken`.

## Cause

By the stale time, the second process begins where the first one ended, so the gap after the crash is empty.
The fix of [V355](V355-host-begins-in-the-past.md) lengthens that gap only at the correction. The next gap follows a plain kill.

## Fix

The crashed process knew the time, and a freeze only ever puts a clock behind. So `progress` now keeps the instant of the boot clock at which run time was 0.
A process that follows a failure does not begin by a clock that is more than a slip behind that. It waits for its correction, or for a new reading which bears its clock out.
Until then it is like any process that has not learnt the time, and a kill leaves the crash as the last death on its disk.
After an ordinary restart the clocks agree, so it begins at once, and a kill is `down` as before. No report and no rule of the verdict changes.

| Not built | Against |
|---|---|
| A process that sealed nothing, with an unconfirmed clock, passes its predecessor's death on | It blames the crash for an honest kill soon after a restart. |
| Wait for a reading after every crash | Every such restart would take longer. |
| Wait only if the gap would be empty | A shorter freeze would still hide a part of the gap. |
| Begin by the crashed process's clock | If that was wrongly ahead, the host would skip segments that it could play. |
| The third process dates the second one's start | It needs a third process, in the same boot and the same run. |

## Cost

16 bytes of `progress` that were unused, and one more write without a sync at a start and whenever the clock has moved by 25 ms.
A kill during the wait does not end the crash's gap. If the crashed process's clock was wrongly ahead, the host plays nothing until it gets a reading, or has [waited out the difference](V505-crashed-host-waits-for-ever.md).

## Test

Case V414, `StartAfterAFailureTest`, and `Lineage.ItPassesOnTheOriginOnlyAfterAFailureInTheSameRunAndBoot`.

## Still open, with no case

By reading, the same kill can still hide a crash if the host's machine reboots between the crash and the restart, since the boot clock begins again.
It can too if the crashed process's own clock was as stale as the peer's, or if enough peers froze together to give a stale reading.
