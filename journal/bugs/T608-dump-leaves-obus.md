# T608: `--dump` leaves another run's `playN.obu`

Status: fixed
Found by: an independent tester, a model.

## How it showed

The dump of a phone that verified nothing held the `play1.obu` of an earlier dump.

## Cause

Those files were removed only if the new run had AV1 layers.

## Fix

A dump first removes every name that a dump can write.

## Cost

None.

## Test

`tests/cli/test_import.py`, `test_a_dump_leaves_nothing_of_the_last`.
