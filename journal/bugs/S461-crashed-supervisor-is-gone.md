# S461: A host whose supervisor crashes is `gone`

Status: fixed
Found by: reading, by a model that had not written the rule for [lost hosts](../lost-hosts.md), and then with a signal. No real crash is known.

## How it showed

A supervisor got SIGSEGV. Its host's phones were `gone` for 52 segments of 70, and the run was `kept`.

## Cause

The kernel kills a node when its supervisor ends. The host's disk then shows a kill from outside, and nobody is left on the roll.

## Fix

A supervisor that crashes first aborts its node, which records that as its own fault. It then starts anew in the same process. The gap is `failed`, and the host plays on.

| Not built | Against |
|---|---|
| A companion, as under `--once` | One more process for every host, which systemd would end together with the supervisor. |
| Only abort the node | Without a service manager, nobody would tell the collectors. |

## Cost

A supervisor leaves no core dump. One that gets SIGKILL, also for lack of memory, still looks like a lost machine until its host starts again on that disk.

## Test

`tests/cases`, case S461.
