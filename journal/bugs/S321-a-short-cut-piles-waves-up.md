# S321: With many receivers to a core, a cut of 1.2 s costs outcomes

Status: open
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Kestrel Arena ran at a spread of 950 ms with `--fit`, on 40 receivers to a core. Three cuts of 1.2 s cost 0.3 to 1% of ten segments' outcomes, and one such run was `broken`.
With one receiver to a core they cost nothing.

## Cause

After a cut the nodes link up again, and their handshakes take about a core for a quarter of a second. Waves pile up meanwhile, and preempt each other within their cohorts.
At nice 19 the nodes alone can also starve a cohort for its margin.

## What is mended

Receivers in waves [yield between cohorts, and count one wave in their priority](../late-waves.md). Eight runs in eight then missed nothing.

## What remains

A receiver that once ran out of time, by a pause or by overload, has the low priority for good. One of two such runs missed 48 outcomes in 272,000.
And a machine that slows after it was sized may have no room for the handshakes.

## Test

`tests/cases`, case S321, which shows the bug only on a machine that slows. `ReceiverPoolTest.AReceiverCountsOneWaveInItsPriorityUntilItRunsOutOfTime` checks the priority.
