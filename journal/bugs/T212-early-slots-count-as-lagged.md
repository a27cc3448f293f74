# T212: A plain cut that heals in a local run's first block is `in_doubt`

Status: fixed
Found by: an independent tester of hosts and the feed, who is a model.

## How it showed

Up to 133,131 outcomes were `in_doubt`, since "no host got" a block that the other host had.

## Cause

A slot that came before its host knew the run time counted as late, so that host was no witness of the block.

## Fix

Such slots are judged when the time is learnt, as if they had come then.

## Cost

None.

## Test

`AirGateTest.SlotsThatCameBeforeTheTimeWasKnownLagOnlyIfThatWasLate`.
