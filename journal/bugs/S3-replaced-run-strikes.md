# S3: A replaced run goes on striking its faults, into the next run

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

A run that pauses both towers at 12 s was replaced at once by one with no faults. The second was `broken`, with about 300 outcomes off air. The first operator stayed for its whole length.

## Cause

An order to strike named no run, and the operator never looked whose run was on air.

## Fix

There are two guards, since each has a gap by itself.

- An order carries its run's serial. Every `run` greets every supervisor with its own, also if it has no faults, and a
  supervisor ignores earlier serials. One that restarts has forgotten that, until the new operator reaches it.
- A tower's status has the serial of its run. An operator that sees a higher one strikes no more, says so, waits 5 s for
  reports and ends. Before air time it fails with status 4. It cannot see that while it is cut off from the towers.

Comparing the runs' ids would not do: a tower on an old disk shows another id too.

## Cost

The operator has a third link to each node, and needs as many more open files. The wire has two new fields.

## Test

`tests/cases`, case S3.
