# S220: Under `node --once`, a host that crashes for good is `gone`

Status: fixed
Found by: reading, while the rule for [lost hosts](../lost-hosts.md) was built.

## How it showed

A host aborted, and nothing started it again. Its phones were absent, so the run could be falsely `kept`.

## Cause

Only a supervisor, or a successor on the same disk, told the collectors how a process had ended.

## Fix

A host with no supervisor starts `node --report-death` as it dies of a signal or an error. That does the supervisor's part, for at most 3 s.

Refusing `gone` to every such host would make any lost machine cost the verdict. A companion that runs all the time is the supervisor, which `--once` is there to spare.

## Cost

The host does not wait for it, since that would delay a restart. A container that ends with the host ends the report too. See also [S226](S226-unsupervised-hang-is-gone.md).

## Test

`tests/cases`, case S220.
