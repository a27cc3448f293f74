# C7: A host with no phone makes dead hosts count as present

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

Two phones on three hosts, with both their hosts dead, gave 14 misses.

## Cause

The empty host was done at once, and sealed every segment before air time with all slots missing. It passed
for a host that had listened in vain.

## Fix

A host with no phone only relays.

## Cost

None.

## Test

`tests/cases`, case C7. The case is the test.
