# S230: A run wakes a dead operator's struck node to try it, and can still be refused

Status: fixed
Found by: reading, during the fix of [S221](S221-faults-lifted-before-the-store-answers.md).

## How it showed

A run paused a member, and its operator died. A second run woke that member, and was refused since the other two were dead. The first run's headline says that the fault was not seen through.

## Cause

`run` woke the struck members without counting the others. And nothing kept a run that had lost a fault from being `kept`.

## Fix

It wakes no member unless two would then run. A node that must be woken can still fail afterwards, so each early lifting goes on the
run's record: see [S450](S450-lifted-fault-is-kept.md) and [Lifted faults](../decisions/lifted-faults.md).

## Test

`tests/cases`, case S230.
