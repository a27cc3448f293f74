# V272: A wipe revives an old failed start

Status: fixed
Found by: an independent tester, a model.

## How it showed

A new host's first start failed. It then played, lost its disk, and failed once more. All the time between counted as failing, and the run was `broken`.

## Cause

The fix of [V203](V203-failed-starts-that-leave-no-word.md) left word in memory, which only a newer `progress` made void.

## Fix

A start that succeeds moves that word to its directory.

## Cost

None.

## Test

`FailedStartsTest.GoWithTheDiskOnceAStartHasHadIt`.
