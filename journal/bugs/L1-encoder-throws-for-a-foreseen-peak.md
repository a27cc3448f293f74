# L1: The default encoder throws for a peak that the scenario foresaw

Status: fixed
Found by: an independent tester of the library, who is a model.

## How it showed

One row of 600 had a base of 320 packets, in a budget of 300. `keeps_promises()` was true, and `encode` threw
`BudgetTooSmall` for that row.

## Cause

Where no layer fits, the planner gives the slots to the lowest. A check that was meant for `coding.packets`
took that plan for a layer that had outgrown its packets.

## Fix

The check is made only where the scenario fixes the packets. By default such a scenario no longer keeps its
promises (N3). With `shed_peaks = true` the segment is shed whole, and has no packets (L12).

## Cost

None.

## Test

`tests/cases`, case L1, with `shed_peaks = true`, and `PacketEncoder.ShedsAForeseenPeakUnasked`.
