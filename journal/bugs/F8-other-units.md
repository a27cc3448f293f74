# F8: Other units are read as bytes

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

A table in kbit/s under `# kbps` read 16 kbit/s for 2,005. Counts with `%` in their row of units read 20% as 20 packets.

## Cause

The pattern listed what may stand before a unit, and the row of units was lumped with the titles.

## Fix

Any unit in a title counts, unless a number stands right before it that is no layer's. Each column keeps its own cell of
the row of units.

## Cost

None.

## Test

`tests/cases`, case F8, `SizesTable.OtherUnitsAreRefusedEvenInNamedColumns` and
`Traces.ACountIsNoPercentageAndHasAColumnOfItsOwn`.
