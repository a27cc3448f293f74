# Z2300: A contest hides the cores that a hypervisor steals

Status: fixed
Found by: a model's [trial of five million phones](../measurements/trials-0.8-again.md#the-runs), in run 5. No release had it.

## How it showed

A stand-in lost about one of its six cores to its hypervisor, for over 6 s. It kept most of its guests for two seconds, and left up to a sixth of them unplayed in four segments. 470 phones were out for three in a row.

## Cause

The probe saw the loss, took it for a rival, and held a contest. That lasts 60 ms, and won nearly all six cores. The better of the two figures counts, since a rival may give way. So most readings were as if nothing had happened.

## Fix

A contest's result counts only up to the cores that were not stolen since the last look.

## Test

`Gauge.NoContestWinsBackWhatAHypervisorSteals`. We cannot make a hypervisor steal, so the fix was not measured by itself.
