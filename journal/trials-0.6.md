# The long trials of 0.6.0

The questions and the pass marks are written before the runs. **None has run yet.**

## A whole match

Does a match of 90 minutes end `kept` with no step by hand, while a tenth of its hosts are lost for good? One machine can tell.

```sh
taskset -c 0-5 tests/promises/check match whole --out out/whole
```

It plays all 5,400 segments of `full-match.toml` for 40,000 phones on 20 hosts, at 0.5% above the smallest budget.

| Minute | Fault |
|---|---|
| 30 | A relay of the first tier vanishes. |
| 45 | A zone is cut off for 20 s. |
| 60 | Another host gets notice. |
| 72 | A tower moves to an empty disk at a new address. |

The rules are those of [the shorter matches](cheap-machines.md), but the hosts are equal. On six cores the unequal layout leaves them three,
and by the dealer's sums those carry the crowd only up to 39 µs a phone. Four cores carry it up to 59 µs, and six up to 99.

Reading the lab for this length found three faults in it. All are mended.

- Every stall of the machine was taken off the verdict's delay. Those of 90 minutes could hide a late verdict.
- A blow that failed ended the run without a verdict, as in the first try of `match full`.
- If `status` was wrong after the run, nothing was recounted.

## Two questions for separate machines

Nothing since 0.3.0 has run on separate machines. Both runs are recorded and [judged](../docs/internals/testing.md#on-separate-machines).
A run passes if it is `kept` without `--force`, and violates no rule.

### Do 40,000 receiver processes on 1,000 machines keep the promises?

991 hosts on 32 cores reach the air, but overload those cores. And the rolls, the registry and the proofs of lost hosts have never met
machines that really vanish. Fewer machines would not show what 991 links cost a collector, or a feed of four tiers.

Kestrel Arena runs at its smallest budget, on a pool of 991 hosts of one core, in three zones. Each phone is a process.
One zone is cut off for about a minute, with a tower, a store member and a collector. Later 99 hosts are destroyed, one of the first tier among them.

The run has 600 segments, which is what its machines may cost. The plan leaves half of the 1% for faults, which is 3 segments of the whole crowd.
The lost hosts should leave 0.8 in doubt. The rest is for the cut, which last took 15 s to reach all machines.

The large cluster can be had once. So a pilot of 45 such hosts comes first, with the same faults: does a rented core keep 41 receivers
within a margin of 50 ms at all, and does the recorder work there?

The fault log will have the outer times of each step. The slack will be the longest step, rounded up.

### Does the deal hold on machines of unequal speed?

On one machine, hosts differ only in their share of the same cores. That cannot show whether a brief timing foretells a rented machine's speed.

Kestrel Arena runs for 120 segments at 0.5% above its smallest budget, with 20,000 phones for each of the hosts' 112 cores.
The 36 hosts have 1, 2, 4 or 8 cores. Every fourth is held to AVX2, in case all get the same processor. No fault strikes.

A refusal is a miss. The crowd that `--fit` chooses is then run too, to show how far off it is.
