# Q306: `status` says that a run could start while the air is taken

Status: fixed
Found by: an independent tester, a model.

## How it showed

With a run on air, `status` exited 0, and `run` exited 4.

## Cause

`status` never asked who has the air. It dates from when every `run` replaced the last.

## Fix

It asks `air_holder`, as `run` does, and lists the same refusal as its last obstacle.

## Cost

A monitor that calls `status` during a match now gets 4. Each node's `ready` still tells of its health.

## Test

`tests/cases`, case Q306.
