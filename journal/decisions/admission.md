# One admission for a machine and a cluster

In 0.6.0 a local run met ten refusals, and a cluster two. So a cluster accepted runs that its [towers](../bugs/T208-cluster-does-not-time-towers.md),
[receivers](../bugs/T209-cluster-does-not-size-receivers.md) or [memory](../bugs/KA19-cluster-checks-no-memory.md) could not carry.

## The rules

`sizing/capacity` judges one machine by its cores, its measured costs and its tenants. A local run is the machine that has all nodes. The back end's cost
is shared evenly among its eight nodes, which we did not measure apart.

The dealer used to leave a quarter of any machine to the phones, however full its nodes made it. That hid a count of streams that charged both ends of each, and every
failover, on one machine. The count is now at most one stream for each host of the run, as in a local run, and the quarter is gone.

A machine whose receivers cannot keep time gets no phones. One whose back end cannot refuses the run.

## Which nodes share a machine

Containers have one boot id and several names. So do machines that were cloned from a snapshot.

| Option | Verdict |
|---|---|
| Leave the name out | Not built. A thousand clones would count as one machine. |
| Compare the offsets between the kernel's clocks | Not built. Time namespaces change them, and clones need not differ. |
| Have all that may share spin at once | Chosen. Those that get under three quarters of their cores make up as many machines as they got whole sets of cores. |

## What it does not see

- Hosts whose sets of CPUs overlap but differ take no turns. Each is dealt only the cores that it got. With `--fit` and a margin of 50 ms,
  neither three nor eleven such hosts on four vCPUs missed anything, and no cohort took over 13 ms.
- Beside a run on air nothing spins, so a container that was never timed counts as a machine. A tower's timing then includes its work for that run.
- Containers on several clones are told apart by their number, and not by their place.

## Twenty runs at the limit

Twenty generated scenarios ran for 6 to 8 s each on four vCPUs of a busy machine, with [lanes](lanes.md), and half of them on a cluster. They had segments of 250 ms to 2 s,
margins of 50 to 250 ms, one to six hosts and up to 150 receivers on each. Each crowd was within about a tenth of the largest that `run` accepted: 46,000 to 714,000 phones.

Nineteen missed nothing. One missed 18,682 of 398,400 outcomes in its first segment, which is [KA10](../bugs/KA10-accepted-crowds-miss.md). All were `kept`.
