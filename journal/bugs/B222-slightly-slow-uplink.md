# B222: With little time to decode, an uplink that slows by 70 ms takes a host's layers

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

With `deadline_ms = 40`, every segment of that host was `in_doubt`.

## Cause

The correction for slow questions began at 100 ms and left 50 ms over. Both figures relied on an allowance that J204 removed.

## Fix

The whole growth of the round trip is put down to the question, less what the answer is measured to be late by.

A corrected reading holds only for what was done before the previous question. With no threshold, mere jitter would have made every reading that much older. So for a growth
of up to 50 ms the host keeps both readings, and passes on the newer.

## Cost

Each batch needs a mark while the delay lasts. [J211](J211-freeze-and-slower-way-back.md) now applies to freezes of under 100 ms too.

## Test

`tests/cases`, case B222. `ClockEstimate.AReadingShowsAFreezeAndNotTheWayOfItsQuestion`.
