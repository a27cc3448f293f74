# B340: A pause that `where` leaves out of counts becomes an outage

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

With 60 rows of `paused,0,0` left out and `skips`, counts read 6,240 lost of 30,000 for 240 of 24,000.

## Cause

L70's fix took each row without arrivals for lost, also one that sent nothing or has no counts.

## Fix

A row that was left out is lost only if it had packets.

## Cost

An outage that is logged as `0,0`, and that `where` leaves out, passes for a pause, as before L70's fix. The counts
cannot tell the two apart. The docs say to keep such rows.

## Test

`tests/cases`, case B340.
