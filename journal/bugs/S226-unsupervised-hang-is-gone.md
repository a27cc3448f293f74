# S226: Under `node --once`, a host that hangs for good is `gone`

Status: fixed
Found by: reading, while the rule for [lost hosts](../decisions/lost-hosts.md) was built.

## How it showed

A host's process stood still on a machine that ran on. Its phones were absent. The same held if the kernel killed it for memory, and nothing started it again.

## Cause

Nothing else on that machine talked to the collectors.

## Fix

A host with no supervisor starts a companion, which keeps it on the roll and reports its death. That replaces the process which [S220](S220-unsupervised-crash-is-gone.md) started from a signal handler.

| Not built | Against |
|---|---|
| Refuse `gone` to such a host | Any lost machine would cost the verdict. |
| Keep it on the roll while its kernel acknowledges TCP's probes | One cut during the hang ends that link for good, and a kill for memory still looks like any other. |

## Cost

`--once` no longer spares a host a process. As with a supervisor, whatever stops both at once looks like a lost machine.

## Test

`tests/cases`, cases S226 and S220.
