# V87: With `scheme = "plain"`, the library sends nothing for an empty promised layer under a large one

Status: open
Found by: an independent tester, a model.

## How it showed

Layers of 0 and 7,000 bytes gave no packets and no exception, in 7 of 182 random scenarios.

## Cause

Not traced. It lies in `encode_segment`.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V87, which is expected to fail.
