# A1: A restart on a full or hanging disk turns `broken` into `kept`

Status: fixed
Found by: an independent tester of the design's assumptions, who is a model.

## How it showed

Hosts restarted during a failed feed, on disks that were full or hung. They were `down` for twelve segments,
beside live collectors.

## Cause

A host dialled the collectors only once its spool had opened, which needs a sync.

## Fix

It dials them as it starts, and keeps those links when the spool first opens. Its gap no longer depends on
whom it hears.

## Cost

None.

## Test

`tests/cases`, case A1. `Collectors.AHostNamesOnlyThoseThatItHasHeardAllTheWhile` hears collectors with no
report made.
