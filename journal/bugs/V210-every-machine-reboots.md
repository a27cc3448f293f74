# V210: If every machine reboots without the operator, the run stays off air

Status: open
Found by: a model's reading of the fix of [P6](P6-time-lost.md), and then on processes.

## How it showed

All nodes restarted with a new id of their boot, while the operator was gone. No tower found the run's time again. With the old id they did.

## Cause

No clock is left that ran through the outage.

## Fix

None is possible without trusting wall clocks. An outage of a second and one of an hour leave the same disks and the same boot clocks. A tower that guessed would make up for lost air time in one of them, or air segments early in the other.
Wall clocks may be wrong or step, and no promise rests on them.

## Cost

The rest of the run. No outcome is wrong.

## Test

Case V210, which is expected to fail.
