# B63: A host's start is dated after its first disk work

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A new process waited 6 s for its disk, to write the copy of its label. It was `down` for all that time,
`slowest_resume` was 1, and the run was `kept`.

## Cause

The start was taken when the role was built, after the layout, the keys and the data directory.

## Fix

It is taken before a node reads anything, and a watch for pauses runs from then, so that a stop in that time
is no slow resumption. The case is now `broken`, with a resumption of 7 segments.

The kernel's own date of the process was rejected: it includes the life of any wrapper that ends in `exec`. So
the time to load the program is still `down`.

## Cost

One more thread while a node starts.

## Test

`tests/cases`, case B63. `HostTest.AHostAnswersForItsTimeFromTheStartOfItsProcess`. No test stops a process
within its start.
