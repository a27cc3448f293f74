# S451: A `stop` that fails has lifted the run's faults, and left no trace

Status: fixed
Found by: reading, during the fix of [S230](S230-struck-node-is-woken-to-be-tried.md).

## How it showed

A run paused a tower, and its operator died. `stop` woke the tower, and failed since two members were dead. The run stayed on air, and could end `kept`.

## Cause

`stop` lifts the faults before it asks the store, which they may keep down.

## Fix

That of [S450](S450-lifted-fault-is-kept.md), which lies in the supervisor and so holds for every command.

## Cost

While two collectors are dead, `stop` cannot wake members that a fault keeps down.

## Test

`tests/cases`, case S451.
