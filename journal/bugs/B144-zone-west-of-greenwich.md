# B144: An outage vanishes beside times with a zone of `-0500`

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A file read as 10% loss for 33%. The fixes of L31 and L32 made this.

## Cause

A zone was cut off only at a plus, so this one gave the time its last digits.

## Fix

A zone of either sign is cut off, if the first and the last row share it.

## Cost

None.

## Test

`tests/cases`, case B144.
