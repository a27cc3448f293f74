# V150: `surplus = "late"` mends an outage that lies minutes back

Status: fixed
Found by: an independent tester, a model.

## How it showed

A surplus of 40, three minutes after an outage, shortened it. No release had this.

## Cause

The fix of J347 set no limit to lateness.

## Fix

A packet may be two rows late, or 1,000 packets as among sequence numbers. Beyond that it is a duplicate.

## Cost

None.

## Test

`tests/cases`, case V150.
