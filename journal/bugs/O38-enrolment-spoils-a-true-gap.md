# O38: After an upgrade or a new disk, and one more restart, a fetch turns a `kept` run `incomplete`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host had been killed in segment 0 of the last run, and had come back. After an upgrade from 0.3.0, or a new disk and a reboot, it
restarted once more. A fetch then made its `down` outcomes unreported.

## Cause

That of O37. The host enrolled in the finished run, and its successor reported that as a start at segment 0. The verdict took it for a
process that had run in the gap.

## Fix

That of O37.

## Cost

See O37.

## Test

`tests/cases`, case O38.
