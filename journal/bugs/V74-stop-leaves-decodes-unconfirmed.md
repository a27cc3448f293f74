# V74: `stop` can leave the last decodes unconfirmed

Status: open
Found by: an independent tester, a model.

## How it showed

Faults killed both towers once every slot was sent. `stop` brought them back after the last deadline, and the last decodes stayed `in_doubt`.

## Cause

A tower remembers an earlier run's start only if it had that run's clock, and one that starts into a stop has it only on disk.
Besides, readings for an earlier run follow the present run's clock, and a stop has none.

## Fix

None was tried. Let a tower take that start from its disk, and answer questions about an earlier run while no run has a clock.

## Cost

None.

## Test

`tests/cases`, case V74, which is expected to fail.
