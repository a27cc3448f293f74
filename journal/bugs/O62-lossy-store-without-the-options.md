# O62: Without `pidfd_getfd`, 18% of loss still takes segments off air with a short `plan_ahead`

Status: open
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

The case of [B103](B103-lossy-store-links.md) ran under a seccomp filter that refuses `pidfd_getfd`, as a container may. With plans committed 3 s ahead, 4 runs of 5 had outcomes off air,
up to 44 of 640. The verdicts were true. Nothing was off air in 3 runs with the call allowed, nor in 3 without it that planned 6 s or 10 s ahead.

Release 0.4.0 is worse. But the manual had narrowed its promise to fit B103's fix, and listed no known issue.

## Cause

That of B103: etcd's sockets keep the kernel's timer of 200 ms. So they should on Linux before 6.15, which lacks the option. Debian 12 and 13 ship such kernels, and none was tried.

## Fix

None was tried, for lack of time. What is left to try is to carry etcd's traffic over sockets that the member opens itself, which needs no `pidfd_getfd`. That would not
give an older kernel the short timer.

Planning further ahead than `plan_ahead`, and committing to the ledgers alone, were [weighed and found unsound](../plans-without-etcd.md).

## Cost

A `plan_ahead` of 6 s avoided it, and so did the default.

## Test

`tests/cases`, case O62, which is expected to fail. It depends on chance.
