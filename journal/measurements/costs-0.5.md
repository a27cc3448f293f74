# What the fixes of 0.5.0 cost

This table compares release 0.4.0 (611951c) with commit 4ffd2c25. Times are CPU, user and system, as the median of three runs and its range.

| Work | `min_budget`, 0.4.0 | `min_budget`, 4ffd2c25 | CPU, 0.4.0 | CPU, 4ffd2c25 | Ratio |
|---|---|---|---|---|---|
| `plan` kestrel-arena | 1,022 | 1,022 | 5.0 s (5.0 to 5.2) | 7.0 s (7.0 to 7.3) | 1.4 |
| `plan` tight-cell | 725 | 725 | 2.6 s (2.6 to 2.7) | 5.3 s (5.2 to 5.4) | 2.0 |
| `plan` measured-venue | 260 | 296 | 3.6 s (3.5 to 4.0) | 3.7 s (3.6 to 3.7) | 1.0 |
| `plan` full-match, with `shed_peaks` in 4ffd2c25 | 1,199 | 1,198 | 11.0 s (10.9 to 11.2) | 33.7 s (33.5 to 34.9) | 3.1 |
| `simulate` kestrel-arena, 4,000 phones | | | 3.2 s (3.2 to 3.4) | 14.9 s (14.7 to 15.2) | 4.6 |
| `simulate` kestrel-arena, 84,000 phones | | | 21.4 s (21.2 to 21.8) | 64.2 s (62.3 to 64.9) | 3.0 |
| One more phone and segment | | | 22.7 µs (22.6 to 23.0) | 61.2 µs (59.6 to 62.5) | 2.7 |

So near Kestrel Arena's smallest budget a core carries 37% of the phones that it did. The last row is the difference between the two crowds in
each run, divided by 80,000 phones and 10 segments. Every verdict was `kept`, and the smallest budgets were the same in every run.
The runs time all fixes together, so they cannot say which one cost what.

The commits were built with `make all` and ran by turns on an AMD EPYC of 32 cores that ran nothing else. Both used the `avx2` kernel, so this
table says nothing about GFNI. Each run had three jobs side by side: the plan of full-match, the other three plans, and the two simulations.

```sh
time build/layercast plan examples/kestrel-arena.toml --json    # and likewise for the other three
time build/layercast simulate examples/kestrel-arena.toml --set budget=1028 --segments 10 --threads 4 \
    --phones 4000 --out "$(mktemp -d)/run" --json               # and with --phones 84000
```

## Earlier measurements

The first two tables compare release 0.4.0 (611951c) with commit f0fd255, which they call 0.5.0. Each ran three times, by turns, on an AMD EPYC of 32 cores that ran nothing else.
Times are seconds of CPU, user and system, as the median and its range. The runs time all fixes together, so they cannot say which one cost what.
Each bug's file has its own share, where we measured that.

### Planning

| `plan` of | 0.4.0 | 0.5.0 | `min_budget` |
|---|---|---|---|
| kestrel-arena | 4.8 (4.7 to 5.1) | 6.5 (6.4 to 6.7) | 1,022 in both |
| tight-cell | 2.4 (2.3 to 2.4) | 4.9 (4.9 to 5.0) | 725 in both |
| full-match, with `shed_peaks` in 0.5.0 | 11.0 (10.3 to 11.7) | 33.4 (31.0 to 33.5) | 1,199, now 1,198 |
| measured-venue | 3.4 (3.3 to 3.4) | 3.2 (3.0 to 3.3) | 260, now 296 |

By default every segment now keeps the promise ([Each segment](../decisions/each-segment.md)). That takes full-match from 1,199 slots to 3,452, and the football
match from 1,386 to 2,605.

### Phones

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

### With the later fixes

Commit 33c5c69 was timed against 0.4.0 in the same way. It adds the restricted searches, the confirmed deadlines and the readings of times.

| Work | 0.4.0 | 33c5c69 | `min_budget` |
|---|---|---|---|
| `plan` kestrel-arena | 5.0 (4.9 to 5.1) | 6.6 (6.6 to 6.8) | 1,022 in both |
| The same with `protect = "group"` | 6.1 (6.0 to 6.1) | 12.5 (12.3 to 13.7) | 879, now 880 |
| `plan` lte-modes | 4.9 (4.8 to 5.0) | 11.5 (11.4 to 12.1) | 568 in both |
| `plan` full-match | 10.9 (10.9 to 12.2) | 35.6 (33.7 to 35.9) | 1,199, now 1,198 |
| `fit` of a million flags beside times | 0.5 (0.4 to 0.7) | 0.8 (0.8 to 1.0) | |
| `run` kestrel-arena, 1,100 slots, 4,000 phones | 7.8 (7.6 to 8.6) | 16.3 (15.8 to 17.0) | |

Commit 7532425 adds unbounded covers, the risk of the chosen plan, the certified rival, and the intervals for seats and events.

| Work | 0.4.0 | 7532425 |
|---|---|---|
| `plan` kestrel-arena | 5.6 (5.4 to 6.1) | 7.4 (7.3 to 7.6) |
| The same with `protect = "group"` | 6.9 (6.5 to 7.3) | 13.9 (12.7 to 14.5) |
| The same with `--compare` | 14.1 (14.1 to 14.2) | 17.1 (16.2 to 17.8) |
| `plan` lte-modes | 5.6 (5.4 to 5.7) | 12.2 (11.7 to 13.3) |
| `plan` full-match | 12.2 (11.7 to 12.3) | 34.5 (33.0 to 36.4) |
| `simulate` half-time, 2,000 phones, 30 segments | 5.5 (5.4 to 5.6) | 12.4 (12.3 to 13.6) |
| `run` kestrel-arena, 1,100 slots, 4,000 phones | 8.3 (8.2 to 8.6) | 16.8 (16.7 to 16.8) |

The smallest budgets are as in the table before.
