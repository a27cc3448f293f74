# S220: Under `node --once`, a host that crashes for good is `gone`

Status: fixed
Found by: reading, while the rule for [lost hosts](../decisions/lost-hosts.md) was built.

## How it showed

A host aborted, and nothing started it again. Its phones were absent, so the run could be falsely `kept`.

## Cause

Only a supervisor, or a successor on the same disk, told the collectors how a process had ended.

## Fix

At first, a host with no supervisor started a process to tell them as it died. Now its [companion](S226-unsupervised-hang-is-gone.md) does, for at most 3 s.

## Cost

The host does not wait for that, since it would delay a restart. A container that ends with the host ends the report too.

## Test

`tests/cases`, case S220.
