# V482: A backup from after the last block hides a lifted fault

Status: open
Found by: a model's test of 0d963bf2. 1033be44 has it too. It is what the fix of V420 leaves.

## How it showed

All collectors were backed up after the last block. `stop` then lifted a fault before that block's deadline, and a fetch said `incomplete`.
After the restore, a fetch into a new directory said `kept`, in 3 runs of 3. Promises: D139 and D146.

## Cause

By reading, the backup has every tower's record, so no tower makes a mark of lost reports. The hosts do, but `find_forgotten` ignores theirs
where the towers' records are whole. A host makes the same mark when it meets one collector that only lagged.

## Fix

None was tried. Heeding every host's mark would put plain kills in doubt, as in [V480](V480-kills-pass-for-lost-disks.md).
A host would have to tell a loss from a lag, as a tower does by withholding its report until all three collectors answer. But a host's report has outcomes, and cannot wait.

## Cost

None.

## Test

Case V482, which is expected to fail.
