# S226: Under `node --once`, a host that hangs for good is `gone`

Status: open
Found by: reading, while the rule for [lost hosts](../lost-hosts.md) was built.

## How it showed

A host's process stood still on a machine that ran on. Its phones were absent. The same holds if the kernel kills it for memory, and neither it nor `node --report-death` runs afterwards.

## Cause

Nothing else on that machine talks to the collectors.

## Why it is open

Only a second process can tell, and that is the supervisor. It is the default, and the package's unit uses it.

## Test

`tests/cases`, case S226.
