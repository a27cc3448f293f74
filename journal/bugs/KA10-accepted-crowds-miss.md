# KA10: With no fault, accepted crowds can miss deadlines

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

Earlier trials missed 9,582 outcomes at 13,400 phones a core, 1,041 in a medium match, and 31 under `--fit`.
Of [twenty generated runs](../decisions/admission.md#twenty-runs-at-the-limit) at the largest accepted crowd, one missed 4.7% of its first segment.
[One run in four](../checks/release-0.7.md#the-bugs-first-scripts) of T109's script, which has cuts, missed 0.5% under `--fit`. That was not traced.

## Cause

- A core that is taken away for a margin costs the running cohort. The case shows that.
- At the very limit, a first segment can take more than the fifth that is kept as slack. No cohort of that run took over 7 ms, and the deadline found phones unplayed.
  It recurred in 2 of 2 runs of abbf2dba, and in neither of two more with lanes, whose crowds were a tenth smaller. Why that segment is dearer was not found.
  Eight more runs with `--fit` on two vCPUs missed nothing. A tester's loaded runs with faults missed a few outcomes in 3 of 9, on a busy machine.

## Fix

[The retry and the extra head start](../decisions/stalled-cores.md). A cohort that lost its core is played again, and a dear segment may run a second into the next.

## Cost

Three system calls for each cohort. A brief pause can leave a cohort of a heavy crowd in doubt.

## Test

Case KA10. Cases KA10b and KA10c check that no late try counts, and that a slow phone gets no second one. Each catches a planted bug.
