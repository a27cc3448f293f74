# N3: A shed peak and a long crash break the 99% together

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

One segment in 250 was too large for the budget, so the plan shed it and was accepted. Both hosts were then
dead for 34 s of 50. The group had 98.6% of the outcomes for which it was present, and the run was `broken`.

## Cause

A shed segment was charged as a share of the whole run. The verdict divides by the outcomes present, and an
absence can take the quiet segments and leave the peak.

## Fix

A budget is accepted only if each segment keeps `plan_for` by itself, which rests on N10. Planning for the
mean is behind `shed_peaks = true`. A refusal offers that where it fits, `--best-effort` falls back on it, and
settings stored without the key read as `true`. The offers of a refusal and the rivals of `--compare` are held
to the same rule as the plan. [each-segment.md](../decisions/each-segment.md) has the design.

## Cost

The default `min_budget` is now `peak_budget`: 3,456 slots for 1,199 on full-match, 1,207 for 1,041 on Kestrel
Arena with `variation = 0.2` and 5,400 segments, and 296 for 260 on measured-venue. Constant sizes are
unchanged. The settings of a run are stored in format 3.

## Test

`tests/cases`, case N3. `EachSegment.ARarePeakSetsTheBudgetUnlessItMayBeShed`,
`RunSettings.ShedPeaksIfTheyWereStoredBeforeThatWasAChoice`, and the test of the default in
`tests/cli/test_peaks.py`.
