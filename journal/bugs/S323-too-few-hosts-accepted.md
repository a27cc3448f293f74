# S323: `run` refuses numbers of hosts that it can carry

Status: fixed
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Kestrel Arena in 1,030 slots, on 30 hosts and four cores, was refused. Release 0.5.0 accepted it.

## Cause

The hosts' work of one beat could take only half of the margin. That share was chosen to refuse the same layouts as before cohorts.
Each row is one run, on two cores of a busy machine:

| Hosts | Margin, ms | Share of it | Phones | Missed | Longest `latency_ms` |
|---|---|---|---|---|---|
| 15 | 50 | 0.65 | 15,000 | 0 of 150,000 | 27 |
| 18 | 50 | 0.78 | 13,000 | 0 of 104,000 | 44 |
| 18 | 50 | 0.78 | 16,000 | 3 of 128,000 | 44 |
| 6 | 20 | 0.8 | 25,000 | 0 of 200,000 | 12 |
| 28 | 50 | 1.2 | 5,000 | 0 of 40,000 | 42 |

## Fix

Hosts may take four fifths of the margin, as one phone may. At 50 ms that is nine hosts to a core, where it was five.

## Test

`Sizing.RefusesHostsWhoseBeatCouldFillTheMargin`.
