# S2: Phones verify whatever bytes a tower has, and the verdict is `kept`

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

One tower had a copy of the video with zeros at the right sizes. Phones verified zeros in about half the segments, and
the run was `kept`.

## Cause

The settings held only sizes. Checksums came from the files of whichever tower proposed first.

## Fix

`run` reads every file once, and puts a 64-bit hash of each into the settings. The one function that reads layers checks
it, so planning, encoding and `explain` all refuse other bytes, and name the file. Hashing while the scenario is loaded
was rejected, since `plan` and `sweep` would read the whole video for nothing.

A tower used to give a segment up for good when a file failed once. It now tries again every second, so a file that is
put right in time costs nothing.

## Cost

`run` reads the whole video before it starts, and the settings grow by about 20 bytes for each file. Not timed. Runs
stored earlier have no hashes, and open as before.

## Test

`tests/cases`, case S2. `Towers.ProposeNoPlanFromABadCopyOfAFileAndTakeItUpOnceItIsRight`.
