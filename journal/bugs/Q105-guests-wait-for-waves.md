# Q105: A stand-in with many receivers leaves guests unplayed while its core idles

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

Three of four hosts were killed. The last had 350 receivers on its core, and left guests out for three to nine segments while that core was over half idle.

## Cause

A guest receiver took a home for at work from 2 ms before it was due, since one might have begun a cohort after the clock was read. These waves were 2.3 ms apart.

## Fix

It reads the clock again, and waits only for homes that are due by then. A home may now wake beside a guest's cohort more often, which it always could.

## Test

`GuestReceiverTest.NoneWaitsForAReceiverThatIsNotYetDue`.
