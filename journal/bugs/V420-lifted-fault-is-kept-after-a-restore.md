# V420: After the collectors are restored, a run whose fault was lifted is `kept`

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

`stop` lifted a fault between the last block and its deadline, and a fetch said `incomplete`. All collectors were restored from a backup of before the run.
A fetch into a new directory said `kept, but 1 fault was not seen through`. Promises: D139 and D146.

## Cause

Only the collectors hold the mark of a lifted fault, and the verdict took its lack for proof. The fix of V350 changed only the headline.

## Fix

Where the supervisors' word may be lost (see V421), a fault that has a length makes the run `incomplete`, unless the log or the reports show that it lasted or never struck.
The record that it lasted is made by the last block. So it does not clear a fault that outlasts the blocks, if the loss reaches the last segment.

## Cost

After all collectors lose their disks, a new copy of a run with such a fault is `incomplete`, although nobody may have lifted it. Supervisors keep nothing on disk, so only the directory of `run` can tell.

## Test

Case V420, and `VerdictTest.WhereTheCollectorsHaveLostReportsAFaultMustBeKnownToHaveLasted`.
