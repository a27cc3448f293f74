# J254: Slow seconds are taken for missing rows, and doubled rows for a varying rate

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

Beside whole seconds, a sender whose rate varies was refused, and `skips` took its slow seconds for losses. With
`interval_ms` a tenth too short, a stretch of doubled rows passed in 12 of 1,000 files that 96c9162 had refused.

## Cause

Whole seconds were held to `interval_ms` whenever their mean was 1% slow. Doubled rows lowered the measured step, so the
sound rows seemed to fall behind it, and the sender seemed uneven.

## Fix

Seconds that often gain on the interval and often fall behind are no longer held to it. That alone let outages of 3 s
pass, where the usual second was far from the interval, or faster seconds followed. So such a column always counts as a
time, and only a rush makes up for its gaps. A varying rate is now judged against the median step, which doubled rows do
not move.

Two smaller mends came from the same files. Time that a key frame gained makes up for no later silence, and a time whose
usual step lies within bursts is read by its pauses.

## Cost

Beside whole seconds of a varying rate, an outage of under two seconds may pass. One of the 12 doubled stretches still
does, under heavy jitter. Both are J255.

## Test

`tests/cases`, case J254.
