# C15: One store member that stalls again and again takes a run of short segments off air

Status: open
Found by: an independent tester of the cluster, who is a model.

## How it showed

With segments of 100 ms, one member stood still for 0.3 s of every 0.32 s. The other two were sound, yet 34 to 72 of 420
segments were `off_air`. One unbroken pause of the same length cost nothing.

## Cause

Each stall is too short for etcd to elect another leader, or for a tower to turn to another member. So a commit took a
whole stall, and a tower committed one plan at a time.

## Fix

That of [P10](P10-one-plan-at-a-time.md): all plans that are due share one transaction. A stall then delays them all
once, which `plan_ahead` absorbs. Shorter timeouts were not tried, since a stall just below them would do the same.

That cured only most of it. The case passed at first, but in a later run of all cases one of its two struck runs still lost 2,014 outcomes,
about 7 segments of 420. The other and the control lost none. We have not found the cause. Left to try: log each commit's time in such a run,
and see whether an election or the tower's choice of member takes the 4 s of `plan_ahead`.

## Cost

None beyond P10's.

## Test

`tests/bugs`, case C15, and `StoreClientTest.PlansThatAreCommittedTogetherReplaceNone`.
