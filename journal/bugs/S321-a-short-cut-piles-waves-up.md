# S321: With many receivers to a core, a cut of 1.2 s costs outcomes

Status: fixed
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Kestrel Arena ran at a spread of 950 ms with `--fit`, on 40 receivers to a core. Three cuts of 1.2 s cost 0.3 to 1% of ten segments' outcomes, and one such run was `broken`.
With one receiver to a core they cost nothing.

## Cause

After a cut the nodes link up again, and their handshakes take about a core for a quarter of a second. Waves pile up meanwhile, and preempt each other within their cohorts.
At nice 19 the nodes alone can also starve a cohort for its margin.

## Fix

[The retry and the extra head start](../decisions/stalled-cores.md). A cohort that the nodes held up is played again, and the late block leaves the crowd more time.

## What was mended before

Receivers in waves [yield between cohorts, and count one wave in their priority](../decisions/late-waves.md). Eight runs in eight then missed nothing.
[Lanes](../decisions/lanes.md) keep piled waves apart, and a receiver that ran out of time keeps its priority. After a pause, five runs in five had missed 198 to 699 outcomes, and now none did.

## What that left

Nodes on a receiver's core outrank it, and their handshakes can take that core for a whole margin. With lanes, the case lost one cohort of 55 phones in one run of 22.
That run was not traced. In fourteen that were, nodes alone held a receiver up for as long as 49 ms.

[V300](V300-a-short-pause-starves-receivers.md) has the same cause. A handshake costs each end 1.3 ms, or 4.7 ms where the machine's OpenSSL prefers P-384.
Fewer handshakes, cheaper ones and ones of a lower priority were tried on that bug, and none was a safe cure. They were not run on this case.

## Test

`tests/cases`, case S321, which showed the bug only now and then. Case KA9 takes the cores for certain. `ReceiverPoolTest.AReceiverCountsOneWaveInItsPriorityEvenAfterItRanOutOfTime` checks the priority.
