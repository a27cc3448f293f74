# N402: A fetch into the directory of a live `run --cluster` removes its mark for good

Status: fixed
Found by: an independent tester, a model, who tried to break the fix of [Q308](Q308-short-fetch-is-kept.md).

## How it showed

A user fetched into the directory while the run was on air. `run` was later killed as it waited for reports, and `report` said `kept`. That run was sound, but nothing had shown it.

## Cause

All who copy into a directory share `fetch-unfinished`. The first to end removes it, and each wrote it only once.

## Fix

Whoever copies looks for the mark before each report, and writes it again. It first checks that the directory is still its run's.

A lock for each copier would keep the mark without a break. But of two that wait for the same end, the first to finish would then always say `incomplete`.

## Cost

A look at the directory for each report. A `run` whose directory is removed now fails at its next report, and not at its end.
Of two commands that copy at once, one can say `incomplete` while the other is still storing.

## Test

`tests/cases`, case N402.
