# S221: A run that finds no store has lifted a dead operator's faults

Status: fixed
Found by: reading, during the fix of [M520](M520-refused-run-lifts-faults.md).

## How it showed

A run paused a tower, and its operator died. A second run was refused, since two members were dead. It had woken the tower.

## Cause

It lifted all faults before it asked the store, although only those of members can keep the store down ([B6](B6-faults-keep-the-next-run-out.md)).

## Fix

It lifts the members' faults, asks the store, and only then lifts the rest. [S230](S230-struck-node-is-woken-to-be-tried.md) is what remained.

## Test

`tests/cases`, case S221.
