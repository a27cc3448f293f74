# V268: With fading and bursts on top, planning for a poor seat takes minutes

Status: fixed
Found by: an independent tester, a model.

## How it showed

A refusal took over 130 s, where 0.6.0 took 3 to 4 s. The page's search for advice was given up.

## Cause

The fix of [V112](V112-briefest-fades.md) counted the phone's other losses exactly at every budget, even where it had nothing to add.

## Fix

It skips that where its allowance is zero.

## Cost

None.

## Test

None in CI, where no test is timed. The tester's scenario was run by hand.
