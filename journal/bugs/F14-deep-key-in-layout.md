# F14: A very deep key in cluster.toml crashes the program

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

A line with 200,000 dots ended `node` with SIGSEGV.

## Cause

The TOML library walks tables by recursion. Scenarios had a guard against that, and layouts did not.

## Fix

Both share `refuse_deep_keys`. Counting only the dots outside quotes would take a second parser, whose every disagreement with the first is a way past the guard. `init` writes one node a line.

## Cost

A layout that was edited to have over 66 IPv4 addresses on one line is refused, with the advice to break it.

## Test

`tests/cases`, case F14.
