# V268: With fading and bursts on top, planning for a poor seat takes minutes

Status: open
Found by: an independent tester, a model.

## How it showed

A refusal took over 130 s, where 0.6.0 took 3 to 4 s. The page's search for advice was given up.

## Cause

The fix of [V112](V112-briefest-fades.md) takes time by the square of the packets, at every budget up to the largest. In a profile,
33% went to counting the phone's other losses, and 62% to combining them with the allowance. That fix stays, since plans were too small without it.

## Fix

Skipping the work where the allowance is zero did not help: slow fades leave one for many numbers of spare packets. Not tried: a bound over coarse steps of the count.

## Cost

None.

## Test

Case V268, which is expected to fail.
