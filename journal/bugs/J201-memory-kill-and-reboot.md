# J201: A reboot turns a kill for lack of memory into `down`

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host was killed while the kernel's count of such kills rose. Its successor could not reach the feed, and the machine rebooted. The whole gap was
`down`, and the run `kept`.

## Cause

The successor saw the count, but put its finding only into the record that it makes on learning the run time. The count ends with the boot.
The note of a crash was likewise never synced.

## Fix

A process that finds either writes it into `progress` and syncs it as it starts. The dying process does not sync, since a hanging disk would keep it
from dying.

If the machine goes down before any process of the node has run again, the disk is the same as after a loss of power. That is one fault, and must leave
nothing in doubt. Under a supervisor the window is the time of one start.

## Cost

One sync at such a start. Eight bytes of `progress` that were zero.

## Test

`tests/cases`, case J201. `ProgressRecord.ASuccessorKeepsTheDoubtOfMemoryBeyondTheKernelsCount`.
