# J142: A note that cannot be written ends the command

Status: fixed
Found by: an independent tester of release 0.4.0, who is a model.

## How it showed

With standard error on a full disk, `simulate` ended with status 4 at its first note.

## Cause

Notes used a call that throws, and progress lines one that does not.

## Fix

All of them use the second.

## Cost

None.

## Test

`test_a_note_that_cannot_be_written_costs_nothing`.
