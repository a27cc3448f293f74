# V186: A fetch does not make dropped plans again if the directory's are damaged

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

The store had dropped a run's plans for room, and one bit flipped in the directory's `plans.db`. A fetch exited with status 2.

## Cause

The file was salvaged only if the store sent a plan, and planning again gave up on a damaged file.

## Fix

Planning again salvages the file as soon as it has made one plan that a host heard. Without the video, the file stays as it is.

## Cost

None.

## Test

Case T403, which now also damages a plan.
