# S230: A run wakes a dead operator's struck node to try it, and can still be refused

Status: open
Found by: reading, during the fix of [S221](S221-faults-lifted-before-the-store-answers.md).

## How it showed

A run paused a member, and its operator died. A second run woke that member, and was refused since the other two were dead. The first run's headline says that the fault was not seen through.

## Cause

A struck node cannot be tried until its fault is lifted.

## Why it is open

Leaving the fault keeps every later run out ([B6](B6-faults-keep-the-next-run-out.md)). Taking the air untried can cost both runs ([M501](M501-failed-start-ends-the-live-run.md)). Striking again after the refusal would not undo the gap.

## Test

`tests/cases`, case S230.
