# Z502: Late packets can still count as received

Status: open
Found by: a model's test of 084e8ae8. It is what the fix of Y5 leaves, and 0.7.0 has it too.

## How it shows

| The file's times show | Slots | Should be |
|---|---|---|
| Runs of 100 packets that are 1.2 s late. Only some count as lost, although the note says that all do. | 156 | 213 |
| A link that holds packets for 2 s. It is refused, and the offered `"!none"` then hides the outages. | 103 | 243 |
| A queue that grows to 3 s and drains in order, with times of sending and of arrival | 103 | None is enough |

A column of delays is read rightly.

## Why it is open

No fix has been tried. A packet's lateness could be taken against the earliest line that its numbers and `interval_ms` allow, and not against its neighbours.

## Test

Case Z502 has the first two, and is expected to fail.
