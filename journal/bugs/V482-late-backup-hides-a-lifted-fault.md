# V482: A backup from after the last block hides a lifted fault

Status: fixed
Found by: a model's test of 0d963bf2. 1033be44 has it too. It is what the fix of V420 leaves.

## How it showed

All collectors were backed up after the last block. `stop` then lifted a fault before that block's deadline, and a fetch said `incomplete`.
After the restore, a fetch into a new directory said `kept`, in 3 runs of 3. Promises: D139 and D146.

## Cause

By reading, the backup has every tower's record, so no tower makes a mark of lost reports. The hosts do, but `find_forgotten` ignores theirs
where the towers' records are whole. A host makes the same mark when it meets one collector that only lagged.

## Fix

The verdict no longer asks whether word of a lifting may be lost. It demands word that there was none. A supervisor's record of a fault is *final* once that has run its time or reached the last deadline,
since nobody can lift it early after that. From report format 7, a copy without the operator's log needs that record for a fault that outlasts the blocks.

| Not built | Against |
|---|---|
| Heed every host's mark of lost reports | It puts plain kills in doubt, as in [V480](V480-kills-pass-for-lost-disks.md). And a backup from after the last report leaves no node anything to miss. |
| Go by the towers' mark that the run was stopped | A `run` that is then refused lifts faults too, and ends no run. |
| Let a fault be lifted freely after the last block | That weakens the promise. |
| Make the record that it has lasted only at the last deadline | `run` would have to wait for that deadline, or call the fault not seen through. |

## Cost

One more record for each fault that outlasts the blocks. A new copy is `incomplete` until the last deadline, and for good if that supervisor ends between the last block and then.
The directory of `run` is judged as before.

## Test

Case V482, and `VerdictTest.WhereTheCollectorsHaveLostReportsAFaultMustBeKnownToHaveLasted`.
