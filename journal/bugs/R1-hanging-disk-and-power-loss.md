# R1: A hanging disk and a short power loss turn `broken` into `kept`

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

Feed cut, collectors dead, disks hanging, and then 0.6 s without power: twelve segments were `down`, and the
run `kept`. The manual admitted it.

## Cause

The host's disk was believed about when it died unless somebody contradicted it, and nobody could.

## Fix

A gap is `down` only if a collector was storing reports while the block was on its way, and again when its
batch was due. A host that had run would have reached that collector, or been cut off. Otherwise the gap is
`in_doubt`: a dead host and this one leave the same evidence. See [the rules](../decisions/doubt.md).

## Cost

The schedule `collectors_down_for_a_minute` is now `incomplete`.

## Test

`tests/cases`, case R1. `MissingSlots.AGapNeedsACollectorThatStoredReportsUntilItsBatchWasDue`, and the
properties in `excuse_test.cpp`.
