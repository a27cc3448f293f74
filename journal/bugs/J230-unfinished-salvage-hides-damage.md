# J230: Mending that is cut short hides damage to the writers' lists

Status: fixed
Found by: an independent tester of the store's fixes, who is a model, as a lead from reading the fix of O54.

## How it showed

A directory's lists of reports were damaged, so outcomes that rest on a tower's record were unreported. With the damaged file
set aside and its successor still empty, the same outcomes were given as if no record had been lost.

## Cause

Any one store with sound lists was taken as proof that no report is lost without trace. An empty successor has sound lists.

## Fix

A store whose damaged file still lies beside it gives its reports, but is no such proof.

## Cost

None.

## Test

`LostReports.ASalvageThatWasCutShortDoesNotHideTheDamage`.
