# V471: After `stop`, a host's slow start leaves an earlier run `incomplete`

Status: open
Found by: a model's test of 51995cb5, the fix of [V411](V411-next-run-closes-a-slow-start.md), which caused it.

## How it showed

A host died in a run. The next run went on air without it, and was ended with `stop`. The host then started again, which took 3 s.
A fetch of the first run said `incomplete`, even after a further run, in 3 tries of 3. It says `kept` if the second run ends by itself, as it did before that fix.

## Cause

By reading: a host that was held up for 2 s marks its predecessor's run. It closes that run only if a later one's clock began before the process did.
The blank run of a `stop` has no clock, and every later run begins after the start.

## Fix

None was built. A blank run does not say when it began, so the `stop` may have come while the host was stuck, and the first run on air. To close on it would bring back V411's false `kept`.
The fix is for the towers to tell how long they have had the blank run, which changes the feed's protocol.

## Cost

None. The fix of V411 stays, since a doubt does less harm than a false `kept`.

## Test

Case V471, which is expected to fail.
