# V84: With varying sizes and a long planned event, `mean_success` is too high

Status: open
Found by: an independent tester, a model.

## How it showed

It read 0.99988 where 500,000 outcomes gave 0.99944. The plan itself holds.

## Cause

`predict` raises the calm part's mean to `worst_success`, which is over all the run's segments.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V84, which is expected to fail.
