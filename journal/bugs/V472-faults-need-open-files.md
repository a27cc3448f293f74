# V472: `run --cluster` asks for too few open files if hundreds of nodes have faults

Status: fixed
Found by: a model's test of 401e8c46, the fix of V356, which caused it.

## How it showed

With 270 hosts and a pause on each, `run` asked for 1090 files. With that limit it aired, and ended with status 4 and no verdict. With twice as many it had 1144 open.

## Cause

The operator tells the time to the supervisor of each node that has a fault, over a link of its own. The count left those out.

## Fix

It counts one more for each such node.

## Cost

A hard limit within that many files of the old count is now refused, with the number that is needed.

## Test

Case V472 checks the number that is asked for. The run of 270 hosts is too heavy for CI.
