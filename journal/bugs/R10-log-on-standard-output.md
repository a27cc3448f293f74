# R10: The operator logs to standard output, which spoils `--json`

Status: fixed
Found by: an independent tester of the reports, who is a model.

## How it showed

A fetch into a directory with a damaged `outcomes.db` printed three log lines before its object.

## Cause

Only nodes chose a logger, and the library's default writes to standard output.

## Fix

`main` makes standard error the default, before any command runs.

## Cost

None.

## Test

`tests/cases`, case R10.
