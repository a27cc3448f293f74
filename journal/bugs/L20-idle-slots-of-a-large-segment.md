# L20: The encoder throws or sheds for a large segment while most of the budget stays idle

Status: fixed
Found by: an independent tester of the library, who is a model.

## How it showed

A segment that needs 6,416 of 12,000 slots threw `BudgetTooSmall`. With `kShed` it lost its top layer, in
4,181 packets.

## Cause

Slots beyond eight times the need stay idle, and the need was that of the sizes in the scenario.

## Fix

Sizes that the scenario did not foresee get as many of the idle slots as their own need asks for, both in the
certified plan and in the one that sheds.

## Cost

Such a segment takes tables of its own. It was not timed.

## Test

`tests/cases`, case L20, and `PacketEncoder.GivesALargeSegmentTheSlotsThatTheRunLeavesIdle`.
