# V352: If a member dies while older plans are filled in, `run` stores its run and never airs it

Status: fixed
Found by: a model's test of 1033be44, after a tester's lead.

## How it showed

All members restarted with 4,900 plans, and one was killed as soon as they served. `run` stored its run, which ends any other, and then failed:
the towers did "not hear two members of the store". `status` counted no member as ready.

## Cause

Since [T306](T306-member-lost-after-a-rebuild.md) the two take requests. But they told the towers and `status` so only once the older plans were in, which waits for the third.

## Fix

A member says that it serves as soon as it takes requests, and `status` counts it towards a run. Its own line still says that it waits, since its ledger may lack plans.

## Cost

`status` can exit 0 before the older plans are in. Old runs cannot be deleted meanwhile, so a `run` that has one to delete first spends its `--wait` on that.

## Test

Case V352.
