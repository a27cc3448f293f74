# The speed of XOR rows and the priced planner

Every run behind the pages on performance and planning in the manual of 0.4.0
(`git show 611951c:docs/performance.md`), which have the method. There were three rounds, each
of three runs that alternate with 0.3.0 (a291424): of c6d0868, a7aada8 and fd1c0df. The third timed only
phones without GFNI. The docs give the latest round of each, though the first was better in the tight cell.

## What the runs showed

- No goal for a speed-up holds at a7aada8, but that for five times the bitrate. At 2,500 slots the two
  versions are level. The tight cell reached its 3 times at c6d0868 (3.03), and then gave 2.65.
- With GFNI, Kestrel Arena is no faster than in 0.3.0. Hashing is 35% of it and adding strips 27%, which
  is 11.4 µs of the 15 that the goal allows in all.
- The cost near the smallest budget is a cliff. Where a low layer falls back to dense rows, a phone costs
  two or three times as much. With 200-byte packets the tight cell went from 117 to 343 µs between the
  rounds. Its second layer is dense at a7aada8, with 31,049 multiply-adds; an earlier build gave it XOR
  rows, with 833. The refit of the cost model in 3fdd7f3 lies between, but was not tested as the cause.
- So at a7aada8 the 964 slots of `spread_ms = 950` are not had at the speed of XOR rows: 969 slots cost 73 µs, where
  1,028 cost 27, and 0.3.0 takes 43 in 1,029. The two lowest layers are dense there.
- 66505fe, made while the second round ran, gives the second layer its XOR rows back in both cases. It
  changes Kestrel Arena's third layer too, and leaves two dense layers with 1,400-byte packets. It was
  timed [with GFNI](#after-66505fe), and without in [the third round](#the-third-round).
- A further segment is well under its 1 ms, and under 2 ms with eight modes. But `plan` takes up to 5
  times as long as in 0.3.0, and a whole match takes 10 s against a goal of 5.

## Phones without GFNI

Microseconds for each phone and segment on Zen 3, in the order of the runs. Works ran side by side, each held
to one of every second vCPU. Which vCPUs shared a core is not known. Every verdict was `kept`, with no `failed` outcome.

Runs have 30 segments and 40,000 phones, but 24,000 in same-average, and 10,000 at five times the bitrate and
with 200-byte packets. The matches have 300 segments and 4,000 phones, at the smallest budget of those
segments. To save time the second round halved the phones with 1,400-byte packets and `spread_ms = 950`, which
doubles planning's share. For 0.3.0 it also halved them in tight-cell, same-average, five times the bitrate
and 200-byte packets. Planning was not subtracted anywhere.

| Work | 0.3.0, first round | c6d0868 | 0.3.0, second round | a7aada8 |
|---|---|---|---|---|
| kestrel-arena | 42.2, 47.0, 44.0 | 26.2, 25.6, 25.6 | 43.4, 44.9, 43.2 | 24.3, 28.4, 27.2 |
| tight-cell | 77.9, 81.7, 81.5 | 28.4, 26.9, 26.5 | 83.3, 83.3, 80.2 | 27.5, 31.4, 31.5 |
| same-average | 122.2, 134.8, 131.5 | 36.1, 39.7, 38.4 | 127.4, 130.4, 128.0 | 35.1, 37.5, 38.4 |
| kestrel-arena, 2,500 slots | 20.8, 21.4, 22.4 | 21.6, 25.3, 24.0 | 22.0, 23.0, 22.3 | 20.4, 22.9, 23.1 |
| kestrel-arena, five times the bitrate | 332.8, 356.5, 347.4 | 165.9, 172.5, 169.8 | 327.2, 351.7, 338.7 | 166.4, 165.8, 171.0 |
| long-fades | 39.8, 41.7, 42.0 | 33.0, 34.9, 31.4 | 40.3, 43.0, 41.3 | 31.0, 32.3, 32.9 |
| tight-cell, 1,400-byte packets | 64.2, 67.8, 65.2 | 51.3, 52.9, 53.4 | 66.7, 65.7, 66.7 | 52.5, 63.9, 59.3 |
| tight-cell, 200-byte packets | 199.0, 215.6, 209.0 | 114.7, 117.3, 121.3 | 214.4, 222.0, 212.4 | 335.8, 343.0, 342.7 |
| measured-venue, a trace | 6.3, 6.5, 6.5 | 7.9, 7.1, 8.6 | 7.2, 6.7, 6.5 | 6.8, 9.1, 7.2 |
| kestrel-arena, `spread_ms = 950` | | 66.3, 70.1, 67.8 | | 70.1, 72.8, 79.9 |
| full-match, the first 300 segments | | 31.9, 30.9, 31.1 | | 28.9, 29.8, 31.0 |
| Football, the first 300 segments | | 29.3, 29.7, 28.1 | | 27.4, 29.3, 30.1 |

ISA-L 2.32 after each of those runs, for the layers that its phones reached:

| Work | 0.3.0, first round | c6d0868 | 0.3.0, second round | a7aada8 |
|---|---|---|---|---|
| kestrel-arena | 228.3, 230.7, 235.3 | 241.6, 346.7, 230.7 | 228.1, 227.1, 226.0 | 239.3, 227.6, 409.3 |
| tight-cell | 163.0, 162.8, 160.7 | 167.5, 169.1, 164.6 | 168.0, 164.6, 163.5 | 167.9, 166.6, 173.7 |
| same-average | 334.8, 342.4, 335.1 | 338.4, 338.8, 334.4 | 328.7, 332.5, 339.8 | 347.0, 354.7, 545.7 |

### The third round

Commit fd1c0df on Zen 3 (AMD EPYC, family 25, model 1), with the second round's method and run sizes. No
planner timings or peer ran beside the works. Every verdict was `kept`, with no `failed` outcome.

| Work | 0.3.0's slots | 0.3.0 | fd1c0df's slots | fd1c0df |
|---|---|---|---|---|
| kestrel-arena | 1,029 | 46.9, 47.4, 47.6 | 1,028 | 25.0, 26.9, 28.0 |
| tight-cell | 727 | 87.5, 84.4, 90.0 | 729 | 29.2, 29.6, 32.0 |
| same-average | 804 | 135.8, 134.9, 140.9 | 804 | 37.2, 38.8, 41.5 |
| kestrel-arena, 2,500 slots | 2,500 | 22.2, 23.8, 24.7 | 2,500 | 22.2, 22.3, 24.7 |
| kestrel-arena, five times the bitrate | 5,137 | 392.8, 367.9, 382.2 | 5,133 | 161.2, 168.7, 176.0 |
| long-fades | 1,182 | 44.8, 43.4, 45.6 | 1,183 | 30.6, 32.1, 35.5 |
| tight-cell, 1,400-byte packets | 525 | 70.6, 68.3, 75.7 | 526 | 54.3, 56.7, 60.2 |
| tight-cell, 200-byte packets | 3,593 | 215.9, 221.4, 238.4 | 3,596 | 113.5, 121.2, 133.0 |
| measured-venue, a trace | 298 | 7.3, 7.7, 6.7 | 262 | 7.8, 7.5, 7.8 |
| kestrel-arena, `spread_ms = 950` | | | 969 | 37.7, 38.2, 41.1 |
| full-match, the first 300 segments | | | 1,434 | 28.3, 29.7, 33.0 |
| Football, the first 300 segments | | | 1,371 | 27.2, 28.5, 30.6 |

- 200-byte packets fell from 343 to 121 µs, and `spread_ms = 950` from 73 to 38. Each has one dense layer now.
- The other rows' ranges overlap those of the second round. 0.3.0's medians are 3 to 13% higher than they
  were then, for no known reason, so those rows' better speed-ups are not a gain in the code.
- The goals of 2, 3 and 4 times are still missed, at 1.76, 2.95 and 3.50.
- The measured venue's median is above 0.3.0's in all three rounds. The cause was not looked for.

## Phones with GFNI

On Zen 4, with the examples' own crowds, and a load of 70 to 105 on 32 vCPUs. same-average has only 8,000 phones here, so
planning weighs more.

| Work | Commit | Layercast | ISA-L 2.32 | 0.3.0 |
|---|---|---|---|---|
| kestrel-arena | c6d0868 | 18.6, 19.1, 18.7 | 96.0, 116.5, 90.4 | 19.6, 18.7, 18.2 |
| tight-cell | c6d0868 | 19.4, 19.0, 19.9 | 64.3, 64.7, 64.1 | 24.7, 24.1, 23.8 |
| same-average | c6d0868 | 28.8, 26.9, 27.2 | 129.2, 128.4, 129.1 | 36.6, 39.5, 36.6 |
| kestrel-arena | a7aada8 | 18.4, 18.7, 18.3 | 89.7, 90.0, 90.1 | 20.6, 18.8, 17.4 |
| tight-cell | a7aada8 | 20.9, 19.5, 20.4 | 63.8, 64.4, 81.7 | 23.9, 24.0, 24.9 |
| same-average | a7aada8 | 28.1, 30.2, 27.7 | 129.0, 155.7, 129.6 | 37.1, 36.4, 37.2 |

### After 66505fe

Commit 0abc02f on the same machine, with a load of 30 to 37. With 3,000 phones planning is a large part, so
that trial was repeated with more.

| Work | Phones | Layercast | 0.3.0 |
|---|---|---|---|
| kestrel-arena | 40,000 | 17.7, 18.0, 17.7 | |
| kestrel-arena, `spread_ms = 950` | 40,000 | 21.7, 20.9, 20.7 | |
| tight-cell, 1,400-byte packets | 20,000 | 26.0, 25.9, 25.4 | 20.9, 22.4, 21.1 |
| tight-cell, 200-byte packets | 10,000 | 59.7, 60.7, 56.5 | 53.9, 55.6, 54.6 |
| tight-cell, 200-byte packets | 3,000 | 74.6, 72.3, 77.3 | 57.9, 58.2, 62.3 |

## Planning

Seconds of CPU for `plan`, on Zen 3. The smallest budgets were the same in both rounds and in every run.
3,000 spots were stopped after 100 s in all three runs of the first round, and left out of the second.

In the first round 0.3.0 planned only full-match's first 30 segments, its default (1,142 slots, in 1.1, 1.2 and
1.4 s). The second round gave it `--segments 5400`.

| Scenario | 0.3.0, first round | c6d0868 | 0.3.0, second round | a7aada8 |
|---|---|---|---|---|
| kestrel-arena | 1.1, 1.3, 1.1 | 4.8, 4.6, 4.6 | 1.2, 1.3, 1.3 | 5.6, 4.8, 5.6 |
| tight-cell | 0.9, 1.1, 1.0 | 2.4, 2.3, 2.2 | 0.9, 0.9, 0.9 | 2.1, 2.3, 2.1 |
| same-average | 0.6, 0.7, 0.6 | 1.1, 1.4, 1.0 | 0.8, 0.6, 0.7 | 1.1, 1.1, 1.2 |
| long-fades | 0.6, 0.8, 0.6 | 2.5, 3.2, 2.4 | 0.8, 0.8, 0.6 | 2.6, 2.5, 2.9 |
| full-match, 5,400 segments | | 10.0, 9.7, 9.5 | 2.1, 2.9, 2.1 | 9.1, 10.2, 10.0 |
| Football, 2,984 segments | 2.4, 2.5, 2.5 | 8.7, 10.0, 9.1 | 2.6, 2.7, 2.6 | 8.6, 9.4, 11.8 |
| Sports clips, 577 segments | 2.4, 2.6, 2.6 | 8.1, 8.0, 7.9 | 2.8, 3.1, 3.0 | 9.0, 9.4, 8.5 |
| kestrel-arena, 5,400 segments, `variation = 0.2` | 3.0, 2.9, 2.9 | 13.6, 11.3, 11.2 | 3.0, 3.3, 3.0 | 14.9, 15.1, 15.6 |
| Eight modes, 5,400 segments, `variation = 0.2` | | 37.4, 36.6, 35.5 | | 33.1, 34.5, 35.9 |
| full-match, `protect = "group"` | | 11.3, 13.1, 11.3 | | 12.8, 12.6, 12.2 |
| 300 spots | | 20.3, 20.9, 22.0 | | 21.4, 23.8, 24.2 |
| kestrel-arena, `spread_ms = 950` | | 3.2, 3.2, 3.1 | | 3.1, 3.2, 3.3 |
| tight-cell, `spread_ms = 950` | | 2.1, 1.9, 2.6 | | 1.9, 2.5, 2.3 |
| same-average, `spread_ms = 950` | | 1.1, 1.0, 1.1 | | 1.1, 1.0, 1.2 |
| long-fades, `spread_ms = 950` | | 1.4, 1.4, 1.8 | | 1.4, 1.6, 1.4 |
| full-match, 5,400 segments, `spread_ms = 950` | | 8.1, 8.3, 8.4 | | 8.0, 9.3, 8.7 |
| Football, 2,984 segments, `spread_ms = 950` | | 10.6, 10.4, 10.7 | | 13.3, 10.8, 13.4 |
| kestrel-arena, `spread_ms = 0` | | 5.2, 4.8, 5.1 | | 5.2, 5.4, 5.5 |

Milliseconds for a further segment:

| Scenario | Commit | Median | 99% | Most |
|---|---|---|---|---|
| kestrel-arena | c6d0868 | 0.20, 0.24, 0.20 | 0.23, 0.33, 0.25 | 0.23, 0.33, 0.25 |
| kestrel-arena | a7aada8 | 0.20, 0.20, 0.21 | 0.28, 0.32, 0.29 | 0.28, 0.32, 0.29 |
| tight-cell | c6d0868 | 0.21, 0.21, 0.22 | 0.30, 0.26, 0.31 | 0.30, 0.26, 0.31 |
| tight-cell | a7aada8 | 0.21, 0.21, 0.31 | 0.34, 0.25, 0.38 | 0.34, 0.25, 0.38 |
| same-average | c6d0868 | 0.11, 0.11, 0.12 | 0.23, 0.25, 0.14 | 0.23, 0.25, 0.14 |
| same-average | a7aada8 | 0.14, 0.18, 0.12 | 0.21, 0.24, 0.23 | 0.21, 0.24, 0.23 |
| long-fades | c6d0868 | 0.11, 0.12, 0.12 | 0.18, 0.17, 0.17 | 0.18, 0.17, 0.17 |
| long-fades | a7aada8 | 0.11, 0.17, 0.12 | 0.19, 0.22, 0.16 | 0.19, 0.22, 0.16 |
| full-match, 5,400 segments | c6d0868 | 0.12, 0.19, 0.12 | 0.21, 0.28, 0.21 | 3.44, 4.54, 3.37 |
| full-match, 5,400 segments | a7aada8 | 0.12, 0.17, 0.12 | 0.20, 0.25, 0.23 | 3.54, 4.83, 3.74 |
| Football, 2,984 segments | c6d0868 | 0.16, 0.14, 0.14 | 0.36, 0.34, 0.31 | 1.55, 1.56, 1.58 |
| Football, 2,984 segments | a7aada8 | 0.14, 0.17, 0.15 | 0.32, 0.41, 0.31 | 1.54, 2.01, 1.60 |
| kestrel-arena, 5,400 segments, `variation = 0.2` | c6d0868 | 0.18, 0.18, 0.18 | 0.30, 0.31, 0.31 | 24.59, 28.73, 28.24 |
| kestrel-arena, 5,400 segments, `variation = 0.2` | a7aada8 | 0.22, 0.19, 0.20 | 0.33, 0.27, 0.33 | 28.73, 28.37, 25.46 |
| Eight modes, 5,400 segments, `variation = 0.2` | c6d0868 | 0.89, 0.91, 0.90 | 1.19, 1.41, 1.25 | 4.15, 4.43, 4.15 |
| Eight modes, 5,400 segments, `variation = 0.2` | a7aada8 | 0.90, 0.90, 0.90 | 1.28, 1.28, 1.35 | 4.13, 4.29, 5.59 |

## Not measured

A million phones, threads, a cluster and `bench/run sizes` with XOR rows; 88d8a97 as a second baseline; and
GFNI on an idle machine, or beyond the works above.
