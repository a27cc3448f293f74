# O17: A supervisor that is a container's first process never reaps receivers

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

As process 1, under a limit of 100 processes, five restarts of a host left 90 zombies. The run was `broken`, and the next could start no receivers.

## Cause

A dead host's receivers fall to process 1. The supervisor collected only its own child.

## Fix

It collects every child that has ended, by the loop that a local run had already. Both now call `collect_children`.

## Cost

None.

## Test

`tests/cases`, case O17, which needs root.
