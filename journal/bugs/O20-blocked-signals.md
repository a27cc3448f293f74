# O20: A supervisor never restarts its node if it was started with SIGCHLD blocked

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

The node stayed down, and its supervisor logged nothing.

## Cause

A signal mask is inherited, and a handler does not unblock its signal. Only children got a clean mask.

## Fix

`main` clears the mask before any thread starts, beside the cure for A3. That covers SIGTERM too.

## Cost

None.

## Test

`tests/cases`, case O20.
