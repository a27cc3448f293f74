# R2: Two restarts of 0.1 s hide a failed feed of any length

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

Two hosts lost their feed for 12 s, which is `broken`. With a brief restart at each end of that time the run
was `kept`, and they were `down` throughout. It was also found as P1.

## Cause

A process that never learnt the run left no trace, so the third chained itself to the first.

## Fix

A process that has a collector, and for 1 s no way to a tower, reports a mark that names its predecessor. The
gap then stays unreported, unless that same process ends it. A record of life on the host's own disk was
rejected, since a hanging disk defeats it. See [the rules](../decisions/doubt.md).

## Cost

Such a run is `incomplete`. Reports are format 4.

## Test

`tests/cases`, case R2. Case P1 too. `GapsTest.AMarkVoidsTheGapUnlessItsOwnProcessEndsIt`, `Lineage.*` and
`Excuses.AnAbsentPhoneWasAwayOrWithinTheAllowanceOfAKill`.
