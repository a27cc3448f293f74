# L33: A clock that ticks about once a row makes a whole file skip rows

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Rows of 20 ms, stamped by a clock that ticks every 15.6 ms, were refused. With the offered `skips`, 300 lost of 3,000
became 1,139 of 3,839.

## Cause

The step was the median one, a single tick, so each row that took two ticks was a skip.

## Fix

Where the usual step is not the interval and the mean is, the mean is the step. A clock that often comes early is judged
over 32 rows, and not 4. [The page on clocks](../decisions/clocks-in-tables.md) has the method and its trials.

## Cost

None. One missing row beside whole seconds is still refused, even if the logger was only slow: the file cannot tell.

## Test

`tests/cases`, case L33, and `Traces.AClockWhoseTicksAreAboutARowLongSkipsOnlyInAnOutage`.
