# V4: A host that waits for a second receipt voids its own goodbye

Status: fixed
Found by: an independent tester, a model.

## How it showed

With two collectors away, the 4 s after a SIGTERM were `in_doubt`. 0.6.0 said `gone`.

## Cause

The fix of KA1 kept the process linked for 1.5 s after its goodbye. The verdict allows 0.75 s, and takes later links for a successor.

## Fix

After the 2 s of its farewell, a host ends once its spool and every collector within reach hold everything. It waits on only if it reaches none.
Allowing the longer time in the verdict would let a successor hide in it.

## Cost

If that one collector and the host both lose their disks, reports that were never acknowledged are lost.

## Test

`tests/cases`, case V4.
