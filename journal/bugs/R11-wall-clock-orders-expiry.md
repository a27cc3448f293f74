# R11: An operator's wall clock decides which run is erased

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
After four runs from an operator whose clock was an hour ahead, the next was erased at once. A tester of the store found the same, as S13.

## Cause
Both lists of collected runs were in the order of the operators' wall clocks.

## Fix
An entry of the store's list is numbered above every earlier one, in a transaction that fails if another came first. The collectors hear only ids. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
One small record for each whole run stays in the store for good.

## Test
`tests/cases`, cases R11 and S13. `StoreClientTest.WholeRunsKeepTheOrderOfTheirNotesWhateverTheClocksSay`.
