# P6: Without the operator, half a second of lost power ends the run for good

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

With the operator gone, all towers and hosts restarted. Nothing went on air again. A tester of the hosts found the same,
as H15.

## Cause

The run time lived only in the memory of the operator, towers and hosts.

## Fix

The store's members now keep the time, over links that the towers dial. A tower also saves its bounds with the id of the
boot, which covers a restart of every node with no reboot. A disk alone would have passed both scripts, but a real loss
of power changes the boot.

If every machine of a tower, member and host reboots with no operator, no clock is left that ran through it. Only wall
clocks could bridge that, and they need not agree.

## Cost

Six more links with a question each way each second, and a small synced file on each tower every 30 s. Members hold the
settings in memory.

## Test

`tests/cases`, cases P6 and H15. The two `LoneTower` tests.

## What is left

[V210](V210-every-machine-reboots.md).
