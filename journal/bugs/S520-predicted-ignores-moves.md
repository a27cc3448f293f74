# S520: The verdict's prediction ignored when a group was full

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

A crowd walked into a planned outage, under `--best-effort`. The verdict predicted 45% for a group that reached 27.6%.

## Cause

The prediction was a plain mean over the segments, while the share is a mean over outcomes.

## Fix

Each segment counts by the phones that the group then has.

## Test

`tests/cli/test_crowd_figures.py`: `test_the_predicted_share_follows_the_crowd_into_an_event`.
