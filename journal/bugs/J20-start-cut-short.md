# J20: A start that is cut short leaves a directory that can be neither read nor used

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
A fetch that was killed, or met a full disk, before it had written `run.json` left a directory that both "holds no run" and "already
holds a run".

## Cause
The databases were the claim on the directory, and the settings came last.

## Fix
A lock on the directory decides a race. The settings are written first, as `run.json.draft`, and renamed last. Databases beside a draft
are known to be empty, and are replaced. Those with neither file are still refused, since they may be all that is left of a run.

## Cost
None.

## Test
`RunDirectory.AStartThatWasCutShortLeavesThePathFree`.
