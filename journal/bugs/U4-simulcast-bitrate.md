# U4: `--compare` gives simulcast too little bitrate

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

In 2,500 slots the simulcast row said 3,786 kbit/s, where streams that keep every promise give 3,983.

## Cause

The row took the policy of its smallest budget, which puts no weight on the bitrate.

## Fix

The cost of a segment credits a phone with the best stream that it decodes, and simulcast is planned for
bitrate and certified like the layers. The row says 3,987.

## Cost

One more certificate in `--compare`.

## Test

`tests/cases`, case U4, and `Comparison.SimulcastSpendsItsSpareSlotsOnTheBitrate`.
