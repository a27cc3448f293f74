# C9: A short pause of the towers in the last segment turns a cut host into misses

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

The last segment's record named no collector, so a true cut was not proven.

## Cause

A tower stopped asking the collectors when the last block ended, before that record was settled.

## Fix

It asks until its last record is made.

## Cost

None.

## Test

`tests/cases`, case C9. The case is the test.
