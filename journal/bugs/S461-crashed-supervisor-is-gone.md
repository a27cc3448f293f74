# S461: A host whose supervisor crashes is `gone`

Status: fixed
Found by: reading, by a model that had not written the rule for [lost hosts](../decisions/lost-hosts.md), and then with a signal. No real crash is known.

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

## Test

`tests/cases`, cases S461 and S461b.

## A shortage that no batch tells of

A host looked at its memory only as it sealed a batch, so not before the first, and seldom with long segments. It now looks every 0.9 s from when it learns the run time,
and tells of a new shortage at once, in a mark. The test is `SilentHost.IsNotGoneIfItsMemoryRanShortAfterItsLastBatch`.

An allocation that takes over a tenth of the memory between two looks cannot be told from the loss of the machine: [J212](J212-memory-kill-then-reboot.md) has the proof.
