# Lanes: keeping late waves apart

## The problem

Receivers that share a core take turns by [a timetable](cohorts.md), which nothing corrects. After a pause, a late block or a burst of the nodes' work,
many waves are due at once, and their cohorts lose their margins to each other.

We ran the first scripts of [T107](../bugs/T107-waking-host-takes-the-cores.md) and [T109](../bugs/T109-backlog-under-a-long-deadline.md) under
`perf record --switch-events`, and summed who had the core while a preempted receiver waited for over 30 ms. The counts include the receivers' start.

| | Waits at abbf2dba | Of that time, other receivers had | Missed | Waits with lanes | Missed |
|---|---|---|---|---|---|
| T107, about 115,000 phones on four vCPUs | 543 | 88% | 2,401 | 16 | 0 |
| T109, 31,000 and then 41,000 phones | 3,407 | 94% | 876 | 55 | 0 |

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Space the overdue waves over the time left | [Tried before](late-waves.md). It cannot know how long the waves before it take. |
| Skip absent phones | A receiver cannot know that they are absent, and T109's are present. |
| Count the margin in CPU time | It weakens the promise. |
| A semaphore in shared memory | A stray write would reach other receivers, and a stopped holder would stop them. |
| Tokens in a pipe | A kill loses one. |
| **Bookings that run out, as locks on a file whose bytes stand for moments** | A system call for each cohort |

The receivers of one lane are those that the timetable already puts one after another. So nobody waits while it holds, and a host can use the cores that it was sized for.
Those that wait sleep on a futex, and the earliest segment is called first. They also look for themselves sixteen times in a block's time, since a holder may have stopped.

Only one receiver of a lane is awake even under overload. So the lower priority for receivers that had run out of time went, and with it most of [S321](../bugs/S321-a-short-cut-piles-waves-up.md).

## What it costs

Kestrel Arena ran in 975 slots with a margin of 50 ms, forced, on two vCPUs of a busy machine. Each figure is one run.

| Hosts × receivers | Phones | Missed at abbf2dba | With lanes | Longest `latency_ms` | With lanes |
|---|---|---|---|---|---|
| 2 × 40, with a pause and three cuts | 40,000 | 198; 699; 338; 313; 470 | 0 in all five | 45 to 49 | 19 to 33 |
| 2 × 800, with a pause | 1,600 | 0 | 0 | 49 | 16 |
| 2 × 40 | 70,000 | 17%; 18% | 14%; 15% | 49; 50 | 21; 17 |
| 2 × 40 | 300,000 | 80% | 80% | 50 | 18 |
| 10 × 8 | 300,000 | 88% | 83% | 50 | 40 |
| 2 × 400 | 300,000 | 84% | 87% | 50 | 20 |

Under overload the feed was never more than 114 ms late before, and 90 ms after. Sizing accepts the same crowds.
A receiver that stops in a cohort holds up its lane for at most an eighth of a block's time, of which a fifth is slack.
One that crawled kept it for good, until lanes got [a shoulder](../bugs/V162-stuttering-receiver-keeps-its-lane.md). The figures above are from before that.

Hosts share no lanes. A core still has as many receivers awake as it has hosts, of which sizing allows nine at that margin.
