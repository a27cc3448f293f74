# KC1: A guest hides a late decode that was relabelled as `feed`

Status: fixed
Found by: a model's reading of e09af1e2.

## Cause

If a block comes late, its host gives an even share of its misses the cause `feed`, whether or not it began them. The precedence took every `feed` for a phone that had no try.

## Fix

The host records its late tries before it blames the feed, and the precedence goes by that record. [KB6](KB6-guest-hides-a-late-home.md) has the cost and the test.
