# B2: `skips` invents losses where gaps lie close together

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

With exact times, 600 missing rows of 6,000 read as 669, and 2,400 as 3,167.

## Cause

A gap is measured against the least lateness of the four rows before it. That reached back over a gap which was already
counted, and a cap of the leap plus a half then rounded up. The tests had one hole in each file.

## Fix

Each gap is taken out of the lateness once it is counted.

## Cost

None.

## Test

`tests/cases`, case B2. `Traces.SkipsAreCountedExactlyHoweverManyAndWhateverLiesBetween` compares every packet's fate.
