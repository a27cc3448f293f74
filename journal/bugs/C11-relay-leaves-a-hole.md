# C11: With long segments, restarted relays leave a hole that their children cannot fill

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

With segments of 6 s, children of restarted relays had about 1,685 misses, although the towers held the slots.

## Cause

A restarted relay fetched nothing of a segment that had begun.

## Fix

It fetches every block that has not ended.

## Cost

A restart fetches up to one more block, and with a spread the older ones come first. Not measured.

## Test

`tests/cases`, case C11. `Feed.AHostThatJoinsLateFetchesTheBlockThatIsOnAirForItsChildren`, which replaces a
check of the opposite.
