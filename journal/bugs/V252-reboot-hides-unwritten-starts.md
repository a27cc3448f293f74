# V252: A reboot hides failed starts that could not write their directory

Status: open
Found by: a model's reading of the manual.

## How it showed

It is left over from [V203](V203-failed-starts-that-leave-no-word.md). A host's starts fail on a read-only volume until a reboot cures that, and all that time is `down`.

## Cause

Word of them is only in memory.

## Fix

None. Without a supervisor, every disk then holds the same as after a plain loss of power. V203 says why word to other nodes was not built.

## Cost

None.

## Test

Case V252, which is expected to fail.
