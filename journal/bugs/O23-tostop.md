# O23: On a terminal with `stty tostop`, a node that is started by hand stops at its first log line

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

The node never served, and nothing was printed.

## Cause

A node has a process group of its own, which makes it a background job of the terminal that it logs to.

## Fix

A child that gets its own group ignores SIGTTOU.

## Cost

None.

## Test

`tests/cases`, case O23.
