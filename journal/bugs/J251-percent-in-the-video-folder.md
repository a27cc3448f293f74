# J251: The example of real video fails if its folder's name has a `%` or a colon

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

ffmpeg could not write the segments.

## Cause

It takes the segments' path for a pattern, and a bare name before a colon for a protocol.

## Fix

The script doubles each `%` in the pattern, and puts `./` before such a name.

## Cost

None.

## Test

`tests/cli/test_examples.py` runs it in a folder with a `%`.
