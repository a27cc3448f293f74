# C50: On a lossy network, a plain restart of a host makes the run `incomplete`

Status: fixed
Found by: an independent tester of the cluster's promises, who is a model.

## How it showed

A host was killed ten times while the network lost 18% of its packets. Segments in which it was dead were `in_doubt`, where a clean network gives `down` and `kept`.
In three runs, 8 to 17 segments stayed unreported. No fetch mends either. No run was falsely `kept`.

| Layout | Loss | Runs that showed it |
|---|---|---|
| 1 host, one tower dead, as in the case | 18% | 8 of 8, four each on bcdc1d6 and 090c6ef |
| The same | 10% | 1 of 1 |
| The same | None | 0 of 2 |
| 1 host, both towers up | 18% | 1 of 2 |
| 2 hosts, one tower dead | 18% | 0 of 2 |
| 6 hosts, 12 to 20 kills | 18% | 0 of 5 |
| 6 hosts and drawn faults, where the first host lost power while a tower was down | 15% | 1 of 1 |
| Release 0.4.0, 1 host | 18% | 0 of 3. One was `broken` for another reason. |

## Cause

By the logs and by reading, a restarted host dials by plain TCP, where a lost SYN costs 1 s. With few living parents to try, it took 1.1 s, 1.4 s and once over 2.1 s to learn
the run time. A collector had answered meanwhile, so `FeedFailures::at_the_start` called the feed failed.

A process that dies before it learns the run leaves a mark, which probably explains the unreported gaps. Twice the reason was that no collector was known to have been there,
with all three alive. Neither was traced.

## Fix

Every dial, the first too, has quick attempts beside it, so a lost SYN costs 30 ms at first. And a connection has the store's eager timer for its first second or so,
in which a host exchanges about ten messages in turn. [The design](../decisions/dialling.md) has the options.

## Cost

The timer of 10 ms takes Linux 6.15, as the store's does. On an older kernel a lost message still costs 200 ms, though no longer twice that the next time.

## Test

`tests/cases`, case C50, which depends on chance. `Dials.DoNotWaitForTheKernelToRepeatALostSyn`.

An older kernel is [V12](V12-lossy-restart-on-an-older-kernel.md).
