# Run time without a wall clock

A tower must not air early or more than 250 ms late, and a host must never call a late decode timely.
Wall clocks may be wrong or stepped, processes may be paused at any instruction, and the operator, who
picks the start, may go away.

## Bounds, not an estimate

An offset in the manner of NTP assumes that the delay is the same both ways. A pause between reading
the clock and sending breaks that by the length of the pause, in either direction. So each node keeps
an interval. An answer was true at some instant between the question and its arrival, which no pause
or lopsided link can falsify. It can only make the interval wide, and a wide interval takes nothing
from a narrow one.

Intervals from any peers can be intersected, and passing one on never narrows it. That removed a whole
mechanism that I had planned: there are no strata and no master to elect. One class, `FeedLink`, serves
operator to tower, tower to tower, parent to child, and child to restarted tower.

| Option | Why not, or what it costs |
|---|---|
| Wall clocks, kept by NTP | One stepped clock makes late decodes look early |
| One measurement at the start | At 200 ppm it is 1.08 s out after 90 minutes |
| Time stamps on the bundles | They give a lower bound alone. Deadlines need the upper one. |
| Round trips once a second, with 200 ppm for drift | Chosen. Two small messages a second on each link. |

Only the last was built. The gap between the bounds, read from `layercast_clock_doubt_seconds` on a
busy 32-core machine over loopback:

| Hosts | Least | Median | Most |
|---|---|---|---|
| 2 | 0.8 ms | 0.8 ms | 0.8 ms |
| 16 | 1.2 ms | 1.3 ms | 1.4 ms |
| 100 | 1.1 ms | 2.0 ms | 2.7 ms |

Drift is much of that. Each second since an answer adds 0.4 ms, and each tier has its own second.

A test runs 90 minutes of two machines at +190 and -190 ppm from the operator, with one message in a
hundred held for up to 20 s. The bounds hold the truth throughout.

## When the operator goes away

True bounds on a clock that nobody can read grow for ever. After ten minutes they would be 240 ms
apart, no slot could be proven both due and timely, and the towers would go off air with nothing wrong.

So once drift has added 100 ms, a tower trims its bounds evenly at both ends. That redefines run time
by the towers' clocks, inside the bounds that every host already holds. My first thought was to trim any
interval that is too wide. That is unsafe: an interval can be wide from one slow round trip, with the
truth at its edge, and the tower would air seconds early. Only width that came from drift is trimmed.

## When bounds contradict

A clock that is slewed faster than 200 ppm gives an answer outside the bounds. Nobody can tell which
side is wrong, so the node covers both and counts it. The next answer narrows the bounds to the peer's.
Until a fault of this kind shows, a bound can be out by the excess drift, which is 0.3 ms a second at
the kernel's usual limit of 500 ppm.

## A tower's disk holds no time

A boot clock's reading means nothing after a reboot, and an old disk looks like a new one. A tower that
restarts alone therefore stays off air until somebody who is running tells it the time.

## The rules in detail, as of 0.6.0

### Time

Run time is anchored on the operator's `CLOCK_BOOTTIME`. No node reads a wall clock. Each keeps a
lower and an upper bound, and narrows them once a second with a round trip to the operator and to each
of its parents. The bounds hold however the delay is split and whoever is paused, and between answers
they widen by 200 ppm for drift.

The gap between the bounds is the clock's *doubt*. It is about one round trip to the operator. Without the
operator, the towers' doubt settles at 100 ms, and each relay on the way from them adds a round trip.

Each block has one clock on a host, which lies in the ring. It follows the upper bound, forwards only, and
both opens the block and judges its deadline. So the doubt takes none of the time between them. Towers send by their upper bound
too, and the doubt comes out of the lead.

- No block begins on a host whose doubt is over a quarter of the lead. The host logs that, and begins the
  block late if a better answer comes. Otherwise its phones are `missed`.
- The store's members keep the time too. A restarted tower takes it from the operator, the other tower or a member. If
  none has it for 0.4 s, it takes it from its own disk, unless its machine has rebooted, and then from a running host.
  With none of these it stays off air.
- A tower draws bounds that are over 100 ms apart together, by 4 ms a second. So without the operator,
  the towers' clocks keep the time.

An answer outside the bounds shows a faulty clock, and `layercast_clock_contradictions_total` counts it. The peers' latest
answers then vote: the operator has three votes, a tower two, and a relay or a member one.

| The answer | Takes the place of the bounds |
|---|---|
| Is ahead, or lags by at most 50 ms | If it is the operator's, has more votes than they have, or has as many from two peers or more |
| Lags by more, as after a freeze of that peer with its clock | If it has more votes, from two peers or more, for 4 s |
| Is a child's | Never. A child is asked only while no peer with a vote has the time. |
| Answers no question of that link | Never |
