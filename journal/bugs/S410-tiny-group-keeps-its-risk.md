# S410: Spare slots do not lower a tiny group's risk

Status: fixed
Found by: advising on a small crowd, while [planned events](../decisions/streams.md) were built. The planner did the same before them.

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

The aims were as low as the tables allowed, and no plan was certified at them. `best_bitrate` then went straight back to the aims of `plan_for`.

## Fix

The aims go back by a 16th, a quarter and half of the way, in the logarithm. The first row's risk is now 8e-5.

## Cost

Up to three more searches where the first finds nothing.

## Test

`tests/cases`, case S410.
