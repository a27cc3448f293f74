# M201: Seats that hear nothing read as 100% on target

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A group with `target_layer = 0` and `loss = 1` had "100% exact" in `plan`, and "Reached 100%" in the verdict and in sweeps.

## Cause

Every outcome is at layer 0 or above, and each output divided those by the outcomes.

## Fix

Counts know whether they lack a target, and then have no share. That covers the worst seats, the phones outside coverage and events.
Predictions and intervals are left out likewise, and so are the lowest group of a sweep and the worst phone of a rival if nobody has a target.
Sentences about "every group" say "with a target".

The share that gets layer 1 could have stood there, but one column would then hold two measures. The bitrate and the stalls tell how such seats fared.

## Cost

A script must expect null for these shares, also from a stored run. Counts and verdicts are unchanged.

## Test

`tests/cli/test_no_target.py`.
