# C3: A machine that has a host and a tower breaks the run when it is cut off

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

The host's phones were `feed` once its own tower had run out of plans.

## Cause

Any heartbeat of a tower counted as hearing the back end.

## Fix

Only word of newer slots does. A tower without any is like a relay without any, so the claim is a cut with
relays, whatever machine it is on.

## Cost

None.

## Test

`tests/cases`, case C3. `Feed.ATowerWithNoNewSlotsIsNoNews`.
