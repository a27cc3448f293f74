# What the fixes of 0.5.0 cost

This page compares release 0.4.0 (611951c) with commit f0fd255. Each ran three times, by turns, on an AMD EPYC of 32 cores that ran nothing else.
Times are seconds of CPU, user and system, as the median and its range. The runs time all fixes together, so they cannot say which one cost what.
Each bug's file has its own share, where we measured that.

## Planning

| `plan` of | 0.4.0 | 0.5.0 | `min_budget` |
|---|---|---|---|
| kestrel-arena | 4.8 (4.7 to 5.1) | 6.5 (6.4 to 6.7) | 1,022 in both |
| tight-cell | 2.4 (2.3 to 2.4) | 4.9 (4.9 to 5.0) | 725 in both |
| full-match, with `shed_peaks` in 0.5.0 | 11.0 (10.3 to 11.7) | 33.4 (31.0 to 33.5) | 1,199, now 1,198 |
| measured-venue | 3.4 (3.3 to 3.4) | 3.2 (3.0 to 3.3) | 260, now 296 |

By default every segment now keeps the promise ([Each segment](each-segment.md)). That takes full-match from 1,199 slots to 3,452, and the football
match from 1,386 to 2,605.

## Phones

`simulate` ran 10 segments on 4 threads, and `run` 8 segments. Every verdict was `kept`.

| Work | Phones | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `simulate` kestrel-arena, 1,028 slots | 4,000 | 3.0 | 13.6 (13.3 to 14.3) |
| | 84,000 | 21.1 (20.9 to 21.3) | 64.6 (61.2 to 66.1) |
| `simulate` measured-venue | 2,000 | 2.7 | 3.0 |
| | 42,000 | 6.7 (6.7 to 7.1) | 16.8 (16.1 to 18.5) |
| `run` kestrel-arena, 1,100 slots | 4,000 | 7.3 | 14.2 (12.9 to 14.3) |

The difference between the two crowds gives the cost of one more phone and segment. It rose from about 23 µs to 64 µs in Kestrel Arena, and
from about 10 µs to 35 µs in the measured venue. So near the smallest budget a core carries about a third of the phones that it did.
