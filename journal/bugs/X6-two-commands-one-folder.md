# X6: Two commands write one folder at once, and both claim success

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

Two sweeps with one `--out` both exited 0, and left one result. Two `init`s left certificates that the authority had not signed.

## Cause

Each looked first and wrote later, with no claim between.

## Fix

Both lock the directory, then look, and hold the lock to their end. The loser exits 2. A lock of the kernel's needs no cleaning up after a crash. `simulate` and `run` already claimed theirs by creating a file.

## Cost

None.

## Test

`tests/cases`, case X6.
