# J143: `--json=true` prints no object on a failure

Status: fixed
Found by: an independent tester of release 0.4.0, who is a model.

## How it showed

Standard output was empty.

## Cause

A failure looked only for the bare word.

## Fix

It reads the flag's value as the parser does.

## Cost

None.

## Test

`test_json_that_is_asked_for_by_a_value_tells_of_a_failure_too`.
