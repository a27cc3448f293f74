# S201: Predictions leave out the higher renditions

Status: fixed
Found by: a model, in the first trials of real video, before any release.

## How it showed

It was seen in the code. Where several renditions each reach some of a group, the group did better than predicted.

## Cause

The mean phone's odds took one rendition, though any from the target up meets it.

## Fix

They take the chance that all of those fail. The worst phone's figure is called a bound.

## Test

`test_the_prediction_counts_the_higher_renditions` in tests/cli/test_renditions.py.
