# L75: `fit`'s model may ask for less budget than the replay, with no warning

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

For 400 s of independent loss and layers of 2 to 8 packets, the model asked for 11 slots where the replay needs 14, 7
for 10, and 13 for 15. On the trace, the worst phone then had 97.7% to 98.7%, although the group's mean stayed above
99.5%. The model asked for less in about half of 64 random fits, and in none of 33 with 0.4.0.

## Cause

Since N7, a replay is planned for its worst offset. `fit` still compares shares of all segments, which is the mean over
offsets.

## Fix

None was tried, for lack of time. Comparing the model with the worst offset is left to try.

## Cost

Planning on the replay avoids it. Its line is the last that `fit` prints.

## Test

`tests/bugs`, case L75. It exits 1.
