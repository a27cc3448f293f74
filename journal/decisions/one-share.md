# One evaluator for a share over varying sizes

## The problem

Where sizes vary, the risk, the headrooms and the seats each sampled a few segments, seats and plain paths. They missed rare failures (T703, T704),
rare peaks of one layer (T715), rare seats (T805) and visitors (T709), and always to the unsafe side. One byte's difference between two segments
was enough to leave the evaluator of constant sizes, which had none of these faults.

## The choice

`evaluation/run_share.h` puts that evaluator under all of them. For each seat it ranks the run's sizes by the packets to spare, judges the two ends,
and halves whichever stretch may hide most failures. Two other ways were ruled out by arithmetic, and not built:

- More plain paths. A promise of 0.999999 takes about 1e8 for each step of a headroom's search.
- Every size for every seat. A match has thousands of sizes, a range up to 48 seats, and a headroom about ten steps.

The ranking is a guess, and the sizes between two judged ones are interpolated. So its figures are marked `sampled`, and no certificate uses them.

## The cost

CPU time of `plan --json`, in single runs on a busy machine. "Now" has the fixes of T701 to T717 too.

| Example | Smallest budget, before and now | Before, s | Now, s |
|---|---|---|---|
| `full-match` | 1,159 | 5.7 | 10.0 |
| `three-cameras` | 1,370 | 12.6 | 16.1 |
