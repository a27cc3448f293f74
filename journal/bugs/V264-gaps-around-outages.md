# V264: A column of time differences shrinks outages

Status: fixed
Found by: an independent tester, a model.

## How it showed

The plan had 107 slots for 208. No release had this.

## Cause

V198 trusted the next gap to span the lost rows.

## Fix

Each lost row lasts at least a usual gap.

## Cost

None.

## Test

Case V264.
