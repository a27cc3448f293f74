# KB28: Without `--replace`, a run that no tower has taken yet is replaced

Status: fixed
Found by: a model's reading of e09af1e2.

## How it showed

The towers did not hear the store, and one user's `run` waited for them. A second `run` stored its own after 6 s, and gave up. When the towers were back, the first was refused.

## Cause

A stored run that no tower took within 6 s counted as one that they cannot read: see [Y16](Y16-a-second-run-ends-the-match.md).

## Fix

`run` then tries to read it. If it can, it waits for the towers as long as `--wait` allows, and stores nothing. Towers that do not take that run could not take this one either, so it costs nothing.

## Test

`tests/cases`, case KB28.
