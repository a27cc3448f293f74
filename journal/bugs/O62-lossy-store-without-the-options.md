# O62: Without `pidfd_getfd`, 18% of loss still takes segments off air with a short `plan_ahead`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

The case of [B103](B103-lossy-store-links.md) ran under a seccomp filter that refuses `pidfd_getfd`, as a container may. With plans committed 3 s ahead, 4 runs of 5 had outcomes off air,
up to 44 of 640. The verdicts were true. Nothing was off air in 3 runs with the call allowed, nor in 3 without it that planned 6 s or 10 s ahead.

Release 0.4.0 is worse. But the manual had narrowed its promise to fit B103's fix, and listed no known issue.

## Cause

That of B103: etcd's sockets keep the kernel's timer of 200 ms. So they should on Linux before 6.15, which lacks the option. Debian 12 and 13 ship such kernels, and none was tried.

## Fix

Where the call is forbidden, each member carries the traffic of etcd's peers over sockets that it opens itself. It takes the peer port, and etcd dials through it as through an HTTP proxy. TLS still runs from etcd to etcd.

| | Runs with segments off air |
|---|---|
| Before | 4 of 4 |
| With the towers' requests on the members' own sockets, as since [KA32](KA32-tower-deletes-plans.md) | 5 of 5 |
| With a first version of the proxies too | 0 of 5 |

Planning further ahead than `plan_ahead`, and committing to the ledgers alone, were [weighed and found unsound](../decisions/plans-without-etcd.md).

## Cost

Two more copies of each message between members, and two ports on each member's loopback. None where the call is allowed.

## Test

`tests/cases`, case O62.

## What is left

[V211](V211-lossy-store-on-an-older-kernel.md).
