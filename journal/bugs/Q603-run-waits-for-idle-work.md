# Q603: On a busy machine, `run` hangs after all reports are in

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host was down for 14 s, and twelve busy processes then shared the operator's core. There was no verdict 30 s after the last deadline, although `report` gave it in 0.6 s.

## Cause

`run` joined the thread that replays absent phones on air. That has the scheduler's idle class, and was in the middle of encoding a segment.

## Fix

Those replays have a process of their own, which is killed with the run's end. `run` waits a second for it at most. It shares none of SQLite's locks within the process either (KB30).

More looks for the stop would not do, and nor would a detached thread. Beside twelve busy processes an idle thread gets one part in 4,000 of the core, and a process cannot end until each thread has had a turn.
Without privileges, a thread cannot get its priority back.

## Cost

A local run's CPU time no longer has those replays, as it never had the verdict's.

## Test

`tests/cases`, case Q603.
