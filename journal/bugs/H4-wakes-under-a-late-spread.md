# H4: With a late spread, `run` accepts more receivers than can wake in time

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

2,400 receivers of one phone, with `spread_ms = 950` on six cores, were accepted and missed 45% of their outcomes. At 750 ms they missed none.

## Cause

Sizing spread the receivers' own cost over the whole segment. But all wake at the block's end, with 50 ms left.

## Fix

That cost is charged to the time between the block's end and the deadline. If it alone fills the machine, the refusal names fewer
receivers, a smaller spread or a longer deadline. Receivers that would have no phone, and so never start, no longer count.

## Cost

All of a receiver's 300 µs is charged to its last wake, which errs towards refusing. We did not measure how it divides.

## Test

`tests/cases`, case H4, and `Sizing.ReceiversMustWakeInWhatTheSpreadLeavesOfTheDeadline`.
