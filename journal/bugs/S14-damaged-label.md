# S14: One flipped bit in `node.json` stops a member for good

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

After one flipped bit the member exited with status 2 at every start, and the next rebuild waited for it. A damaged
format number in its ledger did the same.

## Cause

The label had one copy and no checksum, so damage looked like another owner or a newer release.

## Fix

The label has a checksum and a second copy. A sound one is checked for owner and format, and the other is written again
from it. With no sound one the node still refuses, since the data could be another node's, and says how to go on. A
ledger whose format looks newer, under a label that is not and over our own tables, counts as damaged and is salvaged.

## Cost

Data directories are format 4. A label of an earlier release is unprotected until its first start.

## Test

`tests/cases`, case S14. `DataDirectory.AFlippedBitInALabelIsMendedAndLetsNoOtherNodeIn`.
`LedgerTest.ADamagedFormatNumberCostsNoRecord`. The first fix also salvaged a ledger with other tables, and dropped
`LedgerTest.RefusesANewerFormatAndLeavesItAlone`. A tester objected, and both the refusal and that test are back.
