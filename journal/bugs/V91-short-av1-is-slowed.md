# V91: `watch` slows AV1 that is shorter than a segment

Status: fixed
Found by: an independent tester, a model.

## How it showed

A clip of 2 s in a segment of 4 s was watched for 4 s.

## Cause

The pace of bare OBUs came from the first segment's frames.

## Fix

A video of one segment gets its times in `presentation.json`.

## Cost

None.

## Test

`tests/cases`, case V91.
