# Cohorts: spreading the phones' work over the segment

This is a prototype's record. The product does not have cohorts yet.

## The problem

With the longest spread, every simulated phone must decode in the same 50 ms, and the cores idle for the rest. Real phones have a CPU each, so that pile-up is the simulator's.
The feed brings a block long before its last slot is on air.

## Options

[The prototype](cohorts-stagger.patch) releases a block early, and plays its phones once each, in cohorts of 64. A decode must end before the deadline, and also:

| Rule | Within the margin of |
|---|---|
| Fixed | A fixed offset for its cohort |
| Slip | Its cohort's start, in wall time |
| CPU | The same, in the thread's CPU time |

The largest crowds with no miss on six cores, good to about 20%:

| | a9fce7b | Cohorts, by CPU time |
|---|---|---|
| Kestrel Arena in 990 slots | 55,000 | 106,000, also with the other two rules |
| In 1,028 | 85,000 | 106,000 to 135,000 |
| Tight cell | 25,000 | 90,000 |

Misses in 100,000, with eight silent stalls of all receivers:

| Stalls of | 20 ms | 50 ms | 200 ms |
|---|---|---|---|
| Fixed | 470 | 1,308 | 11,801 |
| Slip | 0 | 183, or 45 with cohorts of 16 | 207 |
| CPU | Not run | 0 | 220 |

We chose slip. CPU time survives stalls better, but lets a phone have more wall time than the timeline gives it.

## What went wrong

| Tried | Result |
|---|---|
| Offsets beyond the spread | Cuts of 1.2 s turned 298 outcomes into `feed` |
| Closing a block early | 19,758 outcomes blamed the feed for silent towers |
| A deadline of 200 ms in segments of 1 s | 44% missed. The feed must run ahead by the difference. |
| Cohorts of 64 with `scheme = "plain"` | 29% missed, and none with cohorts of 4. Their size must go by work. |
| 16 receivers to a core | 7% missed under slip, since they delay each other's cohorts |

Kestrel's median `latency_ms` rose from 30 to 144, since every phone waits for the block's end. The checker, `corrupt`, modes and segments of 60 s were not run.
