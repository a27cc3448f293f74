# T950: `import` takes the first of several video tracks

Status: fixed
Found by: an independent tester, a model.

## How it showed

It gave 303 kbit/s for a file whose default track has 1,850.

## Cause

Only the first track was probed.

## Fix

Such a file is refused, with a command for each track that copies it out. Tracks may be other cameras, so they are not taken for renditions.

## Cost

One more step for such files.

## Test

`tests/cli/test_import.py`, `test_several_tracks_are_parted`.
