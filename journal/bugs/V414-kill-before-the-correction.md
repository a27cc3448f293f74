# V414: A kill before the clock's correction hides a crash

Status: open
Found by: a model's test of 11b067f0. 1033be44 has it too.

## How it showed

A tower froze with its clock for 4 s, and thawed as a host aborted. All others who knew the time paused for about 0.5 s. The host's next process took the tower's time,
and was killed before its correction. In 3 runs of 3 the whole gap was `down`, and the run `kept`. If the tower's clock goes on, the run is `broken`.

## Cause

By the stale time, the second process begins where the first one ended, so the gap after the crash is empty.
The fix of [V355](V355-host-begins-in-the-past.md) lengthens that gap only at the correction. The next gap follows a plain kill.

## Fix

None was tried. A process that sealed nothing, and whose clock no sound peer confirmed, could pass its predecessor's death on.
That would also blame the crash for an honest kill soon after a restart, so it needs tests of its own.

## Cost

None.

## Test

Case V414, which is expected to fail.
