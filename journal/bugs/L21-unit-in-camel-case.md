# L21: A unit in a layer's heading is not seen in camel case

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

`baseBitrate` was read as bytes, so 2,001 kbit/s were planned as 16.

## Cause

The heading was lowered before its words were looked for.

## Fix

Headings and titles are first parted into words, at underscores, humps and after digits. The B of `kB` begins no word.
That also stops `blockBytes` from being refused for its "kb".

## Cost

None.

## Test

`tests/cases`, case L21, `SizesTable.OtherUnitsAreRefusedEvenInNamedColumns` and
`WordsThatOnlyResembleAnotherUnitAreFine`.
