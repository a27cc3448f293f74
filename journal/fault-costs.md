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
