# T924: The input is blamed when the machine fails FFmpeg

Status: fixed
Found by: an independent tester, a model.

## How it showed

Under a low `ulimit -v`, `import` of a sound clip exited with 2.

## Cause

Only a lack of disk or of files counted as the machine's failure.

## Fix

So does a lack of memory or threads, and a program that cannot be loaded.

## Cost

A malformed file that makes FFmpeg run out of memory gives status 4.

## Test

`tests/cli/test_import.py`, `test_want_of_memory_is_not_blamed_on_the_video`.
