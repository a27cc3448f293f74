# T311: Two runs that start together spoil each other's trial

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

In 15 of 18 pairs, one run exited 4 after all of `--wait`, with "host-1 is not ready" on a sound cluster. In one pair both did.

## Cause

`StatusService` kept one trial for all operators, and an order is sent only once.

## Fix

A node keeps a trial for each run, and tells each link of the one that it last ordered. The muster's order now stands while it times the machines,
so a link that opens again finds its result.

## Cost

A node serializes its status once for each operator. Trials still take turns on one thread.

## Test

`tests/cases`, case T311. `StatusTrials.EachOperatorKeepsTheResultOfItsOwn`.
