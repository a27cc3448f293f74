# A tower that falls behind

## The problem

A run with 100 ms segments, eight groups and a slate before the match was accepted, and then went off air for good, in
silence. Sizing had timed the first four new sizes, which were all slate. A plan of the match took longer than a
segment. The tower always planned the oldest block still on air, which had ended by the time the plan was made.

## Which segment next

My first thought was the first segment that has not begun. That is late again whenever a plan takes longer than the
wait for it, so the tower must know its own pace. A model of one stage compared five rules. It has segments of 100 ms
and blocks of 800 ms, starts far behind, and counts the plans finished before their segment in 85 s:

| Next segment | Plans of 101 ms | Of 350 ms | Three of 1 ms, then one of 900 ms |
|---|---|---|---|
| The oldest on air, as in 0.3.0 | 0 | 0 | 0 |
| The first that has not begun | 0 | 0 | 282 |
| Skip by the last plan's time | 837 | 240 | 364 |
| By the lesser of the last two | 836 | 239 | 0 |
| **By the second slowest since it last caught up** | 836 | 239 | 360 |

The last plan's time does as well here, but a pause of 30 s inside one commit would make it skip a minute. The lesser
of two guards against that, and fails on mixed sizes, where the planner remembers some. The second slowest needs no
window or weight. Two pauses can still mislead it, so skipped segments are not struck off: after one quick plan far
ahead the tower has nothing to do, forgets its pace, and goes back to them.

A stage that is twice as quick as the air skips nothing. After a store's outage it should air even the rest of a block
that has begun, which may be enough for many phones. Encoding uses the same rule, within the feed's lead.

That scenario with `--force`, on three cores and with the planner of a291424:

| | Segments of 200 aired whole | Longest stall |
|---|---|---|
| 0.3.0 | 41 | 15.9 s |
| Skipping | 116 | 0.4 s |

## Saying so

One tower's trouble is no news while the other is on air, and two towers may each send half. So each tells the operator
which slots it sent, and the operator looks at the union, 0.8 s after air time. The hosts' reports would say it too, but
only after the deadline, not with the collectors down, and without the reason.

Planning and committing became two jobs, so that the tower can blame the one that took more of its time. At first it
worked that out when it gave a slot up. By then it had often caught up with its new target and forgotten, and called
itself "held up". It now notes the reason as it skips.
