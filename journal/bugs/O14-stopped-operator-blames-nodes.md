# O14: An operator that was stopped blames every node, and asks no collector

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
After 16 s of Ctrl-Z, `run` said `incomplete` with everything unreported, and logged 10 nodes as unreachable. A fault struck 14 s late.

## Cause
The wait had run out before any collector was asked. Links that timed out during the stop counted against their nodes.

## Fix
The operator notices when its own loop has stood still for over a second. It then lets the collectors answer once more. A link that closes
just then is logged only if it stays closed for 3 s, or if its node has restarted. A fault that is over 3 s late is skipped, and announced so.

## Cost
An outage that began and ended while the operator stood still is not logged, unless the node restarted.

## Test
`tests/cases`, case O14. `Operator.BlamesNoNodeForItsOwnStandstill`.

## Still open, with no case

- As of c1d3c1c7, by reading, and not reproduced: The log misses an outage while the operator stood still. A killed relay's harm is "unexplained". A
  receiver's crash is put down to a corrupting channel.
- Fix (not tried): Batches now say who fed whom, so use that. Give a crash a cause of its own.
