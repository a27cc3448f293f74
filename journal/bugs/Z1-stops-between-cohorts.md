# Z1: a quarter of all stops fell between two cohorts

Status: fixed

**Seen.** CI failed `cohorts_stopped` on 514a8085: 18 of 40 stops cost no phone a layer. The checker allows a receiver a tenth of its
work between cohorts, with a false alarm of 1e-7. The same tree had passed the whole CI once, and passed this schedule ten times in a row
afterwards. So "it passes" said nothing, and we printed the count instead.

**First guess, wrong.** That the retry of [stalled cores](../decisions/stalled-cores.md) was given to stopped cohorts. No outcome of those
runs was played again.

**Cause.** The retry reads the thread's usage before each cohort, and did so before the cohort's clock started. To answer
`CLOCK_THREAD_CPUTIME_ID`, the kernel brings the scheduler's account up to date, and that is also when it notices that a turn is over. With
six receivers on three cores, a thread that would have lost its core at the next tick, inside a cohort, lost it in this call. The call takes
under a microsecond, but a quarter of a receiver's wall time passed in it, on no cohort's clock. We inferred this from how Linux keeps that clock
and from the cure, and did not trace it.

**Fix.** The cohort's clock starts first. The count of sleeps is read before the other counts, so a stop in the rest of the reading still
forbids a retry. The schedule, its limits and its two planted bugs are unchanged.

| Ten runs side by side, on three cores each | Stops of 40 that cost nothing |
|---|---|
| 514a8085 | 8 to 14, mean 10.8 |
| With the fix | 0 to 2, mean 0.9 |

`Receiver.AStopWhileTheUsageIsReadCostsTheCohortToo` fails without it. No outcome was wrong: a phone that has not begun loses nothing by a stop.

**Lesson.** A test with a statistical limit can pass while its mean has moved most of the way there. After a change near one, read its figure.
