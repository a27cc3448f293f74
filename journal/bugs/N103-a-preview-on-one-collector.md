# N103: A preview that only a dead collector had stored held up `run`, and no new copy had it

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

## How it showed

A host vanished, and a second later the collector that had stored its preview was killed. `run` waited out all of `--wait`. Its directory had 200 outcomes that a new one lacked.

## Cause

The operator fetches within 200 ms, and other collectors only within 2 s. The operator then waited for a second copy that nobody could make.

## Fix

A host sends each preview to two collectors, as many as acknowledge a report. Each stores its own.

Pushing it to the peers at once would only narrow the window. Not waiting for previews would end the wait, and leave the two directories different.

## Cost

One more message for each host and segment. It was not timed.

## Test

`Dispatching.APreviewOutlivesTheCollectorWhoseTurnItWas`.
