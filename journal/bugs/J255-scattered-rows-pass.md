# J255: Rows that are missing or doubled here and there pass beside coarse, jittery or uneven times

Status: fixed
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

A steady sender's rows are missing by as much as they fall behind the clock for good. That needs no single row to show, so it holds
beside jitter, bursts, whole seconds and whole minutes. See [replay by time](../decisions/replay-by-time.md).

Two things remain that no reader can see. Under 0.1% of the rows is what two clocks drift apart. And a sender at random times that
loses rows at random is a sender at random times with a lower rate: the two files have the same distribution. It is refused where
that rate is clearly below the stated one.

## Cost

Beside such times, a sender that is over 0.1% slower than `interval_ms` is refused, with the value that fits.

## Test

`tests/cases`, cases J255 and L77, and `ReplayByTime.ASteadySendersMissingRowsShowUnderAnyTickAndJitter`.

## What is left

[KA34](KA34-few-rows-missing-unseen.md).
