# L53: Whole seconds beside a loop of `sleep 1` are refused, and `skips` invents outages

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Rows every 1,015 ms were said to skip a row now and then, although `interval_ms` was right.

## Cause

Rounding was considered only where the interval was over 2% from the usual step, and only frequent rounding passed for
jitter.

## Fix

Where nearly every row takes exactly one tick, and the mean step agrees with the interval, a tick more or less is
rounding. With `interval_ms = 1000` the same file has two readings, so it is still refused, and the refusal now names
`interval_ms`.

## Cost

In such a file, a single missing row does not show until so many are missing that the mean disagrees.

## Test

`tests/cases`, case L53. `Traces.WholeSecondsRoundALoopThatIsALittleSlowOrFast`.
