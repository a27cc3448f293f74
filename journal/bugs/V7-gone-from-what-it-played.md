# V7: A host that is cut off and then lost is `gone` from segments that it played and missed

Status: fixed
Found by: an independent tester, a model.

## How it showed

Its 39 radio misses were `gone`, and the run `kept`. When its disk returned, a fetch said `broken`.

## Cause

The attempt at [KA14](KA14-lost-hosts-leave-a-run-incomplete.md) dated a host's absence back to its silence. But a host that is cut off plays the blocks that it holds.

## Fix

That attempt is undone, with its change to the judge.

## Cost

KA14 is open again.

## Test

`tests/cases`, case V7.
