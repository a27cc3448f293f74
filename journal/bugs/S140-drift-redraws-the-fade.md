# S140: A new drift ends the fade

Status: fixed
Found by: a reviewer of the SINR channel, who is a model, by reading.

## How it showed

With `drift_s = 0.1`, no fade outlasted 0.1 s but by chance, even at 0.5 Hz and with a drift of next to nothing. So adding drift made the channel better, in the plan and in the phones.

## Cause

Each spell of the drift had a clock of fades of its own.

## Fix

A phone has one clock, which gives a state for every margin. The drift only picks the margin.

## Cost

None.

## Test

`SeatLinks.AFadeOutlastsANewDrift`.
