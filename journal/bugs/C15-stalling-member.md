# C15: One store member that stalls again and again takes a run of short segments off air

Status: fixed
Found by: an independent tester of the cluster, who is a model.

## How it showed

With segments of 100 ms, one member stood still for 0.3 s of every 0.32 s. The other two were sound, yet 34 to 72 of 420
segments were `off_air`. One unbroken pause of the same length cost nothing.

## Cause

A tower committed one plan at a time, and each commit took a whole stall.

Behind that, the stalling member kept etcd's lead, since it woke often enough to send its heartbeats. Every commit, and
every read with which a ledger confirms it, then waits for the leader to wake. How many stalls that takes depends on how
much the leader gets done while awake, so it has no bound.

## Fix

First that of [P10](P10-one-plan-at-a-time.md): all plans that are due share one transaction. We took that for the whole
cure, but one later run of the case still lost 7 segments.

Now the two followers replace a leader that is slow, without its help. A tower also leaves a member that holds up its
writes, and asks the next one a small question before it sends a large write. [slow-leader.md](../decisions/slow-leader.md) has the
measurements and the other options.

## Cost

Each member reads from its etcd about seven times a second, on a thread of its own. A leader that is starved for a
moment may lose the lead needlessly. Replacing a slow leader takes about as long as replacing a dead one, so
`plan_ahead` must still cover an election. The members' messages have one more field.

## Test

`tests/cases`, cases C15 and J120, `LeaderWatch.*`, and `StoreClientTest.PlansThatAreCommittedTogetherReplaceNone`.
