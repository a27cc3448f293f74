# Which fault cost what

The report of 0.2.0 drew faults on the same axis as the misses, and left the reader to match them.
Time is poor evidence. A kill takes segments that ended before it, since they were not yet sealed: in
`tests/compat`, a kill at 3.2 s cost the segment that was on air from 1.5 to 2 s. And on a bad day a
harmless fault is often nearer to a miss than its cause is.

## The rule

Every outcome already says what kind of harm it met, and each kind fits only a few faults on a few
nodes. `fault_costs.h` has the table. Time only chooses among those, in this order:

1. A fault that overlaps the segment, up to its deadline.
2. The fault that was charged with the same harm on that host in the segment before.
3. For a host's own absence or end, a fault up to 2 s after the deadline.

The second step replaces a constant for the time of recovery, which would have to differ for a restart,
a cut and an election. The third comes last so that a second kill does not take the tail of the first.

A host that was already late without a cause stays unexplained when a fault comes. One tower's fault
is never charged alone, since the other would have covered it.

## What it leaves out

A host that lacks slots because its relay was killed is unexplained. The run does not store who
relayed for whom, and naming any host that had a fault at the time would be a guess. We preferred
saying too little.

## Events

An event's true cost is the misses that would not have happened without it. That would take a second
draw and decode for each. Instead the verdict gives the struck groups' misses by loss or rank during
it, beside what their rate outside events would have given. Causes keep faults and events apart: no
outcome is charged to both.

## The rules in detail, as of 0.6.0

### What each event cost

An `[[event]]` covers every segment that may have a packet on air during it. With a spread, that
includes the one before. It strikes the slots that start from `at_s` up to, but not at, its end.

| Field of a `channel_events` item | Meaning |
|---|---|
| `at_s`, `for_s`, `first_segment`, `segments` | When it was |
| `groups` | For every group: `name`, whether it was `struck`, and its `share` and counts in those segments |
| `missed`, `phones_missed`, `missed_segments` | The struck groups' outcomes that fell below the target by `loss` or `rank`, or by `failed` where the group or an event had `corrupt`, and whose and when they were |
| `usual_missed` | What `missed` would be at those groups' rates outside events. Null if one was never outside |

Events that overlap both count a miss.

### What each fault cost

A fault is charged only with harm of a kind that it can do, on the hosts that it can reach:

| Outcomes | Go to |
|---|---|
| `down`, `gone` | A kill, restart or death of their host |
| `paused`, `cut_off` | A pause, or a cut, of their host |
| `failed` | A death of their host. Where the group or an event on it has `corrupt`, they are the channel's doing |
| Unreported | A death of their host, or a fault that outlasted the run, or as much of it as went on air. On the live page, any fault of their host |
| `off_air` | Faults of both towers together; or else of two store members, while the plan was due |
| `missed`, `feed`, `in_doubt` | Any fault of their host, unless it was late before; or else as for `off_air` |

A host that was only seen to be `unreachable` fits every kind. The fault must overlap the time from
the segment's start to its deadline, or the harm must have gone on without a break since it did. A
host's end also takes the segments that it had yet to seal. All other harm, such as overload or a
relay's failure further up, is `unexplained_cost`.

| Field of a cost | Meaning |
|---|---|
| `phones`, `hosts`, `segments` | Who and when. Segments are `[begin, end)` pairs |
| `absent`, `absences` | Absent outcomes, and their kinds |
| `degraded`, `causes` | Present outcomes that it stopped, and their causes |
| `unreported` | Written off or not |
| `missed`, `groups` | Those that count against a promise. Each of `groups` has its `name`, `missed` and `miss_causes` |
| `shared_with` | The first 20 other faults, by their place in `events`, that are charged with some of the same. `shared_with_more` says whether there are more |
