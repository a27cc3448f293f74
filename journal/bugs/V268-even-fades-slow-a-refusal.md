# V268: With fading and bursts on top, planning for a poor seat takes minutes

Status: fixed
Found by: an independent tester, a model.

## How it showed

A refusal took over 130 s, where 0.6.0 took 3 to 4 s. The page's search for advice was given up.

## Cause

The fix of [V112](V112-briefest-fades.md) counts a phone's other losses exactly, which in bursts takes time by the square of the packets. To learn that no
budget is enough, the search asks its tables about layers of up to 262,144 packets. That column alone took 8 s to count, and 14 s to combine with the allowance.
In that search, every call seen with over 1,000 packets came from a table, and none from a certificate.

## Fix

Above 16,384 packets a table samples those losses, as it already samples the whole channel in such fades. A sample has few different counts, so combining them is
quick too. Tables only steer the search. Certificates still count exactly, so no bound has changed.

What lost:

- Skipping the work where the allowance is zero did not help: slow fades leave one for many numbers of spare packets.
- Counting only every nth packet was not built. It overstates the variance of brief losses n times, and is no bound.

## Cost

None in the plans compared. Two with smallest budgets of 17,981 and 20,634 slots kept them, and the first one's JSON is the same byte for byte.

The case's advice takes 1.6 s of CPU, and its refusal at 99% takes 10 s with all that would fit.

## Test

Case V268.

## Still open, with no case

A layer that truly gets tens of thousands of packets still pays for the exact count in each certificate. One of 6,000 source packets, under fading and 30% loss in bursts,
needs 37,937 slots. Its refusal was stopped after 64 s of CPU while it tried what would fit, and 71% of that had gone to counting and combining.
