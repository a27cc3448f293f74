# J255: Rows that are missing or doubled here and there pass beside coarse, jittery or uneven times

Status: open
Found by: generated files, whose generators a model wrote.

## How it showed

The file is read with status 0, and its loss is too low. This happened in 70 of 1,000 generated files of even senders
with faults. Most lack 1% of their rows beside a coarse time or heavy jitter. Others lack a tenth or a half with
`interval_ms` too long, or double a stretch under heavy jitter. Short fades of a sender that is itself uneven pass too.

A later tester found it again as L77. Beside hours and minutes alone, outages of 20 s and 40 s pass. That file does tell,
but a minute is not among the units in which a tick is held to `interval_ms`. Adding it is left to try.

## Cause

Such a time does not show a single row. Only the rate over a long stretch does, and a sender that is a little slow or
uneven has the same rate.

## Fix

B241 and J254 brought the 86 silent files of that set to 70: see [the page on
clocks](../clocks-in-tables.md#seeds-that-we-had-not-seen). Holding every time that jitters to its long stretches hid
single rows that used to show, and was dropped. A key by which the user vouches for `interval_ms` would settle even
senders, and was not built.

## Cost

None. Sequence numbers avoid it.

## Test

`tests/bugs`, cases J255 and L77. They exit 1.
