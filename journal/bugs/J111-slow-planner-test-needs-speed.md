# J111: The test of a slow planner fails when the machine stalls

Status: fixed
Found by: a run of CI under ThreadSanitizer, on an overloaded machine.

## How it showed

`Towers.OneThatPlansTooSlowlySkipsToWhatItCanStillAirAndSaysWhy` failed once: the host never heard slots that were aired.

## Cause

It is the test's fault. A tower that plans slowly sends a segment under 1 s before its block ends, and not 2 s before it
begins. The tower and the host share the test's thread. If that stalls in between, the host rightly drops the bundles as expired, and
the test waited for them in vain. A sleep of 1.2 s just after a send gave 720 slots aired, 680 heard and 10 bundles of 4 expired.

Stops of the whole process at eight rhythms did not hit that moment. But five of them failed the test's other demands, which
counted whole segments in one fixed stretch of 6 s and read the hindrance at one instant.

## Fix

The test now waits until some 30 segments in a row, from segment 20 on, have 5 whole ones, the hindrance is the planner, and each
slot that was aired has been heard or counted as expired. So that expiry cannot hide a late send, it also checks that no slot is sent
after its air time. It passes under eight rhythms of stops, and fails if the tower takes the oldest segment each time.

## Cost

None. On an idle machine the test ends sooner.

## Test

That test. There is no case, since the product was right.
