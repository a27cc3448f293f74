# A3: A store member aborts if its parent ignores SIGCHLD

Status: fixed
Found by: an independent tester of the design's assumptions, who is a model.

## How it showed

Under `--once` and a launcher that ignores that signal, the member ended at its first start of etcd, with a broken invariant.

## Cause

An ignored SIGCHLD is inherited. The kernel then discards ended children, and `wait4` fails.

## Fix

`main` sets the signal to its default, for every command.

## Cost

None.

## Test

`tests/cases`, case A3.
