# L59: `fit` gives no warning, and its model's plan for a small layer breaks on the trace

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

For a layer of 120 kbit/s the model asked for 16 slots, and reached 98.65% on the trace.

## Cause

The smallest layer tested had 50 packets, and the model was forgiven one packet, which may be all of a small layer's
repair.

## Fix

For 6, 12, 24 and 48 packets, the model must exceed each count at least half as often as the replay does. Shares below a
quarter of what the promise allows are not tested, and those beyond four times that count as four times. The model now
asks for 17 slots and reaches 99.75%. The replay asks for 19.

Our first version tested only shares above what the promise allows. It passed the case, but 2 of 11 other seeds still
broke: their 16 packets lie between two sizes, and the smaller was not tested. Of 60 random walks with a worse stretch,
each with a layer of its own, 2 broke without a warning before, and none does now.

## Cost

For 35 of those 60 walks `fit` now warns, where it did for 19. The models of 80 steady or bursty traces, and of the
example walk, are unchanged. Fitting that walk took 53 ms for 36 ms, in one run on a busy machine.

## Test

`tests/cases`, case L59.
