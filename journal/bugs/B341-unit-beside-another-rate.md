# B341: Layers in kbps are read as bytes beside a rate in another unit

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

`base,mid,top,unit,bitrate_mbps` with `kbps` was planned as 16 kbit/s for 2,005.

## Cause

J342's fix gave the column of units to any rate far below the layers' sum, also to one with its own unit, or of frames.

## Fix

Only a column headed just as the bitrate, or the total or video bitrate, can own the column of units.

## Cost

Beside other headings, the layers need "bytes" in theirs.

## Test

`tests/cases`, case B341.
