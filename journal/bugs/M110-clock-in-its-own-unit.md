# M110: Missing rows vanish beside a clock in a unit of its own

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Counts lacked 30 s beside a column headed `rtp_ts`, `Ticks`, `frame` or `minutes`. They read as 270 s with a longest outage of 10 ms.
Release 0.5.0 refused them.

## Cause

Since 234ee3c, a column was a clock only by its heading, by a known unit, or by steps of 1.

## Fix

Any column that keeps one step is a clock. That alone took a total of steady losses for one. So it must also never fall short of
its step, add up no other column, and not be headed as a total.

## Cost

Some other column that keeps a step and then leaps is refused, with the `where` that passes it.

## Test

`tests/cases`, case M110.
