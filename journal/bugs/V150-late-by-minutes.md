# V150: `surplus = "late"` mends an outage that lies minutes back

Status: fixed
Found by: an independent tester, a model.

## How it showed

A surplus of 40, three minutes after an outage, shortened it. No release had this.

## Cause

The fix of J347 set no limit to lateness.

## Fix

A packet may be two rows late, or more if that is within both 5 s and 1,000 packets. Beyond that it is a duplicate.
A bound in packets alone was not enough: at 10 packets a second, it is 100 s.

## Cost

A packet that truly is later stays lost.

## Test

`tests/cases`, case V150.
