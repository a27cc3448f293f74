# V86: With `--best-effort` or own packets, `plan` counts an idle stream's segments as shed and missed

Status: open
Found by: an independent tester, a model.

## How it showed

`plan` shed 10 of 10 segments and the verdict 4. `predicted` was 0 for a share of 0.6.

## Cause

By reading, `Split::sent` is false for an empty layer that `layers_sent` counts as sent.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V86, which is expected to fail.
