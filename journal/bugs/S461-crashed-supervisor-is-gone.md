# S461: A host whose supervisor crashes is `gone`

Status: fixed
Found by: reading, by a model that had not written the rule for [lost hosts](../lost-hosts.md), and then with a signal. No real crash is known.

## How it showed

A supervisor got SIGSEGV. Its host's phones were `gone` for 52 segments of 70, and the run was `kept`.

## Cause

The kernel kills a node when its supervisor ends. The host's disk then shows a kill from outside, and nobody is left on the roll.

## Fix

A supervisor that crashes first aborts its node, which records that as its own fault. It then starts anew in the same process. The gap is `failed`, and the host plays on.

A lack of memory can kill both at once. So each batch says whether under a tenth of the memory was free, on the machine or in a control group.
A host that vanishes after such a batch is `in_doubt`, and not `gone`.

| Not built | Against |
|---|---|
| A companion, as under `--once` | One more process for every host, which systemd would end together with the supervisor. |
| Only abort the node | Without a service manager, nobody would tell the collectors. |
| Probe the dead host's port | A container's address dies with it, and a machine that is given back may still refuse connections. |

## Cost

A supervisor leaves no core dump. A host reads the kernel's figures of memory once a second, and a full machine that is truly lost leaves doubt.

If over a tenth of the memory goes between a host's last batch and its death, or it made no batch, it still looks like a lost machine until it starts again on that disk.

## Test

`tests/cases`, cases S461 and S461b.

## Still open, with no case

A host is still `gone` if over a tenth of its memory goes within the last second, or before its first batch. This was not reproduced.
