# C35: If a host's uplink slows down, all its phones get layer 0

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

All that a host sent took 0.7 s longer from 1 s on. It lacked no slot, and all its outcomes were `in_doubt`.

## Cause

A reading is dated as if its question had taken no time.

## Fix

If two answers in a row come within 50 ms of when the host's clock expects them, and the round trip has grown by over 100 ms, the growth is put down to
the question. The reading is dated that much later, less 50 ms, and holds only for what was done before both questions.

One other history looks the same to every node: a freeze, with a way back that lastingly slows by the freeze's length to within 50 ms. Its late decodes
are confirmed. We chose that over doubting every slow uplink, which is one fault. Those phones stood still, so they are no misses in either case. One
answer is not enough, since a queue that drains passes through every delay.

To let the blocks' clocks follow loose readings would leave the first batches in doubt, and would move deadlines at every slow answer. It was not built.

## Cost

Each batch needs a mark while the delay lasts. A lasting delay of the way back as well still loosens readings. [B222](B222-slightly-slow-uplink.md) removed the 100 ms and the 50 ms.

## Test

`tests/cases`, case C35. `ClockEstimate.SlowQuestionsLoosenNoReadingForLongAndSlowAnswersHideNoFreeze`.
