# K1: A receiver that is frozen with no stop signal counts as `missed`

Status: open
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

A receiver that a debugger holds for 4 s breaks the run.

## Cause

A host hears only of stop signals. A receiver that neither runs nor waits for a CPU may also be waiting for
memory, which is overload.

## Fix

None was tried. What is left to try: when a receiver is behind, read its state in `/proc`, which shows a
debugger's stop, and its control group's `frozen`. A watch of its scheduler counts was tried in an earlier
release, and called overload a pause.

## Cost

None.

## Test

`tests/bugs`, case K1. It is expected to fail.
