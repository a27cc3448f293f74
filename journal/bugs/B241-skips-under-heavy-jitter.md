# B241: `skips` drops short fades beside times that jitter

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

With delays of about one interval, a loss of 20% read as 4%.

## Cause

Such a column was read as an uneven sender's, in which only long gaps count. Nothing compared its span with
`interval_ms`.

## Fix

Stretches of 128 rows show the rate through the jitter. If they never gain on the interval and often fall 2% behind, the
column is read like a coarse time, and what it lacks is lost. Stretches that all lag alike may be a slow sender's.
`skips` is then refused, and the message gives the interval that fits.

We first applied this to all times that jitter a little. The stretches' rate then absorbed single missing rows that used
to show, in 10 of 1,000 files. It now takes delays that often last until the next row is due.

## Cost

Rows that are missing in an exact rhythm under heavy jitter cannot be read with `skips`, and pass without it. What else
still passes is J255.

## Test

`tests/cases`, case B241. `Traces.RowsThatAreMissingAtRandomShowUnderHeavyJitter`.
