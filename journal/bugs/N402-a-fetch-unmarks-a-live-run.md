# N402: A fetch into the directory of a live `run --cluster` removes its mark for good

Status: open, with no case
Found by: an independent tester, a model, who tried to break the fix of [Q308](Q308-short-fetch-is-kept.md).

## How it showed

A user fetched into the directory while the run was on air. `run` was later killed as it waited for reports, and `report` said `kept`. That run was sound, but nothing had shown it.

## Cause

All who copy into a directory share `fetch-unfinished`. The first to end removes it, and each wrote it only once.
