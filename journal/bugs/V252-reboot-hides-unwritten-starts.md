# V252: A reboot hides failed starts that could not write their directory

Status: fixed
Found by: a model's reading of the manual.

## How it showed

It is left over from [V203](V203-failed-starts-that-leave-no-word.md). A host's starts fail on a read-only volume until a reboot cures that, and all that time is `down`.

## Cause

Word of them is only in memory.

## Fix

A start that fails, and cannot leave word on its disk, tells the towers, as a [stuck one](V412-kill-hides-a-slow-start.md) does. The verdict counts from the first such failure to the last, within one gap.

## Cost

Such a start ends later by a handshake, or by 0.4 s if no tower knows the time.

## Test

Case V252, and `SlowResumes.OnlyTheWaitBetweenTwoFailuresInOneGapIsTheHostsOwn`.

## What remains

By reading: a start that ends by a fatal signal cannot dial, so it still leaves word only in memory if its directory is read-only too.
