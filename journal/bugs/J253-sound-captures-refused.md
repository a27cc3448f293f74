# J253: RTP's timestamps, or an outage of nearly a turn, get a sound capture refused

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

`rtp.timestamp` "may mark lost packets". An outage of 65,000 packets was refused with the advice to give a `sent` that
covers it, although `sent` did.

## Cause

A first key frame's packets piled up at a timestamp of 0, which is a customary mark. An outage of up to 1,000 packets
short of a turn looked like late packets, and then like repeats.

## Fix

A column headed `rtp.timestamp`, `pts` or `dts` is no mark, unless a value is missing or returns to 0. Where `sent` is a
turn longer than the numbers, a step back that runs on through 32 repeats is that turn.

## Cost

None. An outage that is closer still to a turn is J259.

## Test

`tests/cases`, case J253.
