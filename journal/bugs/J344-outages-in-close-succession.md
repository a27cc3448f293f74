# J344: Outages in close succession are counted too long

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

An iperf3 table with `0,0`, `992,988`, `0,0` and `784,651` read as 2,766 lost for 2,676. Release 0.4.0 was right. An
earlier generated file, which was not kept, read 927 for 782. This fault gives errors of that size.

## Cause

Only the two rows after a silence could make up for it. Where the next outage cut the first of those short, the rest
came later, and was counted twice.

## Fix

Rows that count nothing or lose most are also weighed as a whole. If they have as many packets as their time, none are
added.

## Cost

None in 16,000 generated files of other loggers, which read as before.

## Test

`Traces.OutagesInCloseSuccessionAreCountedOnce`.
