# P10: A slow or distant store takes a faultless run off air

Status: fixed
Found by: an independent tester of the promises, who is a model. A tester of the hosts found it again, as H18.

## How it showed

With 90 ms between all nodes, 15 of 40 segments were `off_air`. On one machine, segments of 2 ms lost a sixth to two fifths of
their outcomes in that way.

## Cause

A tower committed one plan at a time, so the time of a commit capped the rate of segments.

Three more causes lay behind that one. Between commits a tower asks for the store's generation, and gave that question 400 ms. At this
distance it timed out, which closed the connection, so the next commit began with a handshake. The question also went ahead of
commits that were due. And the ledgers got 1 s to confirm, though each first asks etcd: often they needed a little more, and the
whole commit began again.

## Fix

All due plans share one transaction, up to 100 or 256 kB. It creates all of them or none. If any exists, it returns those that
do, and the tower proposes the rest again. Planning for a transaction stops after 100 ms, or after as long as the last one
took, so a slow planner still hands over each plan as it is made. The question gets as long as a commit, and is asked
only when none is due. The wait for the ledgers grows with the time that etcd last took.

We thought that batching would be the whole cure. It mended the segments of 2 ms, but at 90 ms it left 8, 6 and 4 segments off
air in three runs. A log of every request then showed a timeout of the question before most of the long gaps. Mending that
left 2, 4, 2 and 7. Only a log of the ledgers' answers too showed them missing their second. With all four mended, three runs lost nothing.

Timing the first commits and refusing the run was the other proposal. It would refuse runs that can work.

## Cost

A tower that loses a race plans the rest of its batch again. After a slow answer from etcd, silent ledgers are waited for longer, up to 5.6 s.
`run` still refuses segments of 1 ms that `plan_ahead` does not cover: we did not try them.

## Test

`tests/cases`, cases P10 and H18, and `StoreClientTest.PlansThatAreCommittedTogetherReplaceNone`. Three planted bugs moved to the
new lines.

The schedule `towers_fall_behind` required a slow store to take segments off air, which is this very bug. `slow_store` has its
faults and load, and requires that no outcome changes. The planted bug `one-plan-at-a-time` shows that those faults still bite.

For a while no schedule made a tower skip. `towers_fall_behind` now does so with a new fault, `cold`: a tower's first read of each
video file takes 650 ms, so a plan takes four segments' time. Its rules and its planted bug are as they were. It counted 7 returns to
the air in each of three runs, two of them with four trials on two cores. One slow file a segment was not tried: two towers that each
air three quarters of the segments could cover for each other. Nor can slow syncs serve, since plans share those too.

## Commits of over 1 s

A later reading showed that these never succeeded, since a tower gave up each attempt after 1 s. A tower already asks each member once a second whether it serves.
It now times those answers, and gives a request to etcd at least four of the round trips within which a majority answers. Below a round trip of 100 ms nothing changes.

Waiting longer after each timeout was the other way. But a hung member times out too, so every long outage would be followed by a slow return to the air.
The cost is that a distant tower takes up to four round trips to leave a hung member.

The tests are `StoreClientTest.WaitsBeyondItsLimitForADistantStore` and `LedgerWatch.TimesTheWayToAMajority`.

A fetch had the same limit for each page of plans, and now times its way in the same manner. Each of these ran once, with 1.2 s of delay on the way to the store:

| Who is that far from the store | 0.6.0 | Now |
|---|---|---|
| The towers, with plans 15 s ahead | 29 of 50 segments off air | None |
| `report --cluster` | No plan, and `incomplete` | `kept` and collected, after 94 s |

The longer wait for etcd alone left 11 segments off air. The rest went with a longer wait for the ledgers and with [KA32](KA32-tower-deletes-plans.md), after which a timeout no longer closes the connection.
We did not try those two apart.

A tower still waits no longer for an etcd that is near but slow. By reasoning, that needs no cure: etcd does not sync, so a write of over 1 s on its leader takes a round trip between members
of over 1 s. That is longer than its longest timeout for an election.
