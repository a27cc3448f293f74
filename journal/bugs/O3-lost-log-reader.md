# O3: A supervisor whose log has lost its reader dies with its node's first crash

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

With its output in a pipe that nobody read any more, the supervisor ended by SIGPIPE as it logged a restart. The host stayed down.

## Cause

Nothing ignored SIGPIPE. Nodes and `run` survived only because their HTTP library happened to.

## Fix

`StopRequest` ignores it. Every process that must end only when it is asked to has one: supervisors, nodes, `run` and a fetch.
We first ignored it in `main`, but then `plan | head` complains where it used to end quietly.

## Cost

None.

## Test

`tests/cases`, case O3.
