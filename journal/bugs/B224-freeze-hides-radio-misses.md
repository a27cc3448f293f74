# B224: A freeze with the clock excuses radio misses from before it

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

A burst of loss broke a segment. The hosts froze with their clocks for 0.4 s after its deadline, and the run was `kept`.

## Cause

[J202](J202-leap-excuses-earlier-misses.md) took only `missed` and `failed` for misses.

## Fix

The rule of [B220](B220-kill-hides-radio-misses.md), at the host's seal and in the verdict.

## Cost

A radio miss within about 2 s of a freeze is in doubt.

## Test

`tests/cases`, case B224. `HostClocksTest.NoKillCutOrFreezeExcusesAPhoneThatTheRadioKeptBelowItsTarget`.
