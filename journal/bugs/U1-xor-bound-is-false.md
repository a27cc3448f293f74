# U1: With XOR rows, the worst phone's `bound` is false

Status: fixed
Found by: an independent tester of what a user is told, who is a model.

## How it showed

long-fades at 60% loss in fades of 5 ms printed a bound of 99.598% and delivered 99.376%. Most of the
misses were by `rank`. With dense rows the bound held.

## Cause

XOR rows were judged in one batch of six, on 24 of its 512 paths, and those were drawn by how few packets
they had to spare. But the rows also fail with dozens to spare. One such decode could count for hundreds
of paths, and the margin for unseen failures assumed that it counted for less than one. So a sample that
met none passed, and the certificate stops at its first pass.

## Fix

Every batch is judged. Peeling all paths side by side gives each a least and a greatest shortfall, which
settles most of them. A path that is still in doubt is decoded with a chance so high that it can never
count for more than eight paths, which is also the highest weight of any path. The margin for unseen
failures takes that eight, for constant and for varying sizes.

The honest margin is 6% of the limit at 2,000 batches, so the search had to learn of it. At first it kept
correcting by 0.4%, lost every certificate, and sent all of Kestrel Arena dense. It now corrects by 6%, and
drops a rule that costs too much bitrate before it tries to certify it. See
[proofs for a few samples](../decisions/planner-proofs.md) for the options.

## Cost

No slots, since `min_budget` is that of the dense code. Near their limit, more low layers stay dense. A
group that next to never fails has a printed bound of about 99.8% with XOR rows, where it had 100%. Above a
`plan_for` of about 0.99993 promised layers stay dense. The times are in the page above.

## Test

`tests/cases`, case U1. `Audit/WithXorRows` and `Certifier.NeverPassesXorRowsThatFailTooOften`.
No decoder has been sampled since [the law](../decisions/planning-by-the-law.md).
