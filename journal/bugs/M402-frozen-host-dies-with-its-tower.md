# M402: Late decodes stay confirmed if their host dies before it learns of its freeze

Status: fixed
Found by: the fixer of [J320](J320-lapse-never-told.md), who is a model.

## How it showed

As J320, but the host still reached the collectors, and died with the tower. Segments that were 2 s late counted as on time.

## Cause

Only the host could take them back.

## Fix

That of J320, which needs no later word of the host or its tower.

## Cost

None beyond that fix's.

## Test

`tests/cases`, case M402.
