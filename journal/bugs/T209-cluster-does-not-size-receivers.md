# T209: On a cluster, receivers and hosts are not sized

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

Seven hosts of 300 receivers on a core missed two thirds of their outcomes. As T108, 54 phones of 19 ms on the default 40 receivers missed as many.

## Cause

The dealer had its own rule for room. It lacked the receivers' waking, the hosts' beat, and the phones that share a core within the margin.

## Fix

Hosts time real receivers, and [one admission](../decisions/admission.md) judges every machine. If fewer receivers than the default carry clearly more, `run` takes those.
The first layout is now refused. On four cores the second takes 140 phones, and misses nothing.

## Cost

Each machine starts a sample of receivers before a run. A cluster refuses layouts that it accepted, such as segments of 4 ms with all nodes on two cores.
So `test_the_default_receivers_are_no_more_than_can_restart` now has four.

## Test

Case T209, `Dealer.AnswersAsALocalRunDoesIfAllNodesShareOneMachine` over 1,000 generated layouts, and `Dealer.TakesFewerReceiversOnlyIfTheyHoldEachOtherUp`.
