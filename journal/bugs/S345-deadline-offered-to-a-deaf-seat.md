# S345: A seat that no mode reaches is told to take a longer deadline

Status: fixed
Found by: planning a G-NetTrack log, before any release had SINR.

## How it showed

The worst seat had -7 dB, and the sturdiest mode needed 1.2 dB. The refusal began by saying that only longer segments or a longer deadline help. It said so without any fading too.

## Cause

The sentence on the seat was added after the one on long fades.

## Fix

A seat below every threshold is the only cause that is named.

## Test

`test_a_refusal_names_the_seat_that_no_mode_reaches` in `tests/cli/test_carrier.py`.
