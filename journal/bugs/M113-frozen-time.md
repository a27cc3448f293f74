# M113: A time that freezes beside sound sequence numbers is refused

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

`gps_time` stood still for 25 s while packets kept coming. The file was refused for missing rows. Release 0.5.0 read it.

## Cause

The leap at the end of the freeze was taken for a silence.

## Fix

The packets that came while the time stood are taken off its leap.

## Cost

None.

## Test

`tests/cases`, case M113.
