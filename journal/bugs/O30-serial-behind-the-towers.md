# O30: After the members are restored, no run starts if the operator's clock is behind the last run's

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

One run began from a machine whose clock was an hour ahead. All three members were then restored from an earlier backup.
Every later `run` ended with status 4, and blamed another run or a tower.

## Cause

A run's serial lay above those in the store, and above the wall clock. Towers ignore a serial that is not above their own,
and only the wall clock stood for the ones that the store had lost.

## Fix

`run --cluster` first hears the towers' serials, and begins above them. Hosts are not asked: they hand their settings to the
towers anyway, and a host's word could use up all serials. Storing the run a second time, once a tower objects, was the other
proposal. Two serials would then share one run's plans, and deleting either would take them all.

## Cost

One more read of the store. With one tower out of reach a start takes 1 s longer, and with both it stores nothing.
A tower that was away at the start, and alone knew the lost run, still took the air: see [J220](J220-lone-tower-takes-the-air.md).

## Test

`tests/cases`, case O30. `StoreClientTest.ARunBeginsAboveOneThatOnlyATowerKnows`.
