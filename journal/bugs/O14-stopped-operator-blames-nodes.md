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

## What a later reading found

- A killed relay's harm was unexplained. A host that lacked slots, and has no other explanation, now charges the faults of the relays whose batches list it
  as a child, and on upwards through those that lacked slots too. Test: `FaultCostsTest.ARelayIsChargedWithTheSlotsThatItsChildrenLack`.
- A receiver's crash was put down to a corrupting channel. A batch now lists its crashed seats. The cause is still `failed`, so programs see no new word.
  Test: `FaultCostsTest.ACrashIsNotPutDownToACorruptingChannel`.
- The log lacks an outage from outside that passes while the operator stands still. That is the cost above, and says nothing false. A restart and a host's
  standstill are logged afterwards, by the node's own word. Any other harm is counted by its kind, under "No known fault". No ruling rests on the log.
