# C22: A host that wakes from a pause into a long cut is `in_doubt`

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

With segments of 100 ms, a host was paused for 3.5 s, and cut off from within the pause until 2.5 s after it. Between its
`paused` and its `cut_off` segments lay one or two that were `in_doubt`, and the run was `incomplete`. 0.4.0 said `kept`.

## Cause

Only an unbroken 1.5 s away names the collectors that can prove a cut. On waking, a host reads what was queued, so its silence
began a moment after the pause ended. Until that silence was 1.5 s old by itself, nothing could prove it.

## Fix

What a host hears in the 200 ms after a pause no longer breaks a stretch, since it may have come when the pause began. Those
200 ms do not count as time away. The time for which a feed has failed a host was cut into stretches in the same way, and now
shares the code.

## Cost

None.

## Test

`tests/cases`, case C22. `ContactLogTest.WhatIsReadOnWakingDoesNotPartAPauseFromTheCutThatFollows`.
