# J33: A host that ran is `down`, if its disk is rewound and its parents restart

Status: open
Found by: the designer of the rules of absence, who is a model.

## How it showed

A host could not reach the collectors. It came back on an old copy of its disk, and both towers and the other
host restarted meanwhile. It was `down` in segments that it had played.

## Cause

Its disk took every batch, so it warned nobody, and only its parents' memory knew how far it had got. All that
is left then looks like an early death beside live collectors.

## Fix

Not fixed. It takes the loss of a disk, a cut from all collectors and a restart of every parent. What is left
to try: mark every batch that no collector has taken, whatever the disk did. That costs each host's parents a
few records in every outage of the collectors, and marks that reach ahead would leave a plain kill after one
unreported.

## Cost

None.

## Test

It is expected to fail.
