# S410: Spare slots do not lower a tiny group's risk

Status: open
Found by: advising on a small crowd, while [planned events](../streams.md) were built. The planner did the same before them.

## How it showed

Kestrel Arena for 30 segments, with 2,000 slots where about 1,200 are needed:

| Phones | `variation` | Split | Risk | Mean kbit/s |
|---|---|---|---|---|
| 80 | 0.3 | The planner's | 0.06 | 4,049 |
| 80 | 0.3 | 480, 450, 400, 670 | 0.0011 | 4,030 |
| 80 | 0 | The planner's | 4e-5 | 3,633 |
| 150 | 0.3 | The planner's | 8e-6 | 4,041 |

The risk should come before the bitrate. With 80 phones the concourse has six, so two misses break its promise.

## Cause

Not traced. That group needs a failure below 1e-4. Probably no policy with so low an aim is certified over all sizes, and `best_bitrate`
then goes straight back to the aims of `plan_for`.

## Why it is open

Aims between the two would have to be tried, which costs further certificates and changes other plans. The risk that is left is printed.

## Test

`tests/cases`, case S410.
