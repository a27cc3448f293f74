# What the fixes since 0.6.0 cost

c1d3c1c7 against 46e021f2, in turn, three runs each, on a quiet machine with 32 cores of an AMD EPYC. The table has each median and range.
The four plans ran side by side. A crowd is what `run --segments 100 --phones 20000000` advises on 8 cores. A phone's cost is the slope of
`simulate`'s CPU time between two crowds, at 0.5% above the smallest budget. Football is a video with peaks.

| Figure | 0.6.0 | Now |
|---|---|---|
| CPU seconds to plan `full-match.toml` | 9.6 (9.5 to 9.9) | 15.0 (14.8 to 15.1) |
| `three-cameras.toml` | 21.5 (21.1 to 21.8) | 28.4 (28.4 to 29.0) |
| `half-time.toml` | 1.8 (1.8 to 1.9) | 1.8 (1.8 to 1.9) |
| `lte-stadium.toml` | 2.5 (2.4 to 2.5) | 2.4 (2.4 to 2.5) |
| Their smallest budgets | 1,159, 1,370, 965 and 253 | The same |
| Thousands of phones accepted, Kestrel Arena | 120 (110 to 120) | 120 (100 to 120) |
| Football | 42 (37 to 46) | 34 (32 to 36) |
| µs for a phone's segment, Kestrel Arena | 32.9 (32.5 to 33.9) | 33.5 (32.5 to 34.4) |
| Football | 23.2 (19.8 to 24.9) | 24.7 (23.8 to 25.3) |

Planning is dearer where sizes vary or phones move, since figures now cover the whole run. Football's crowd is a fifth smaller, since
its dearest segment is now timed.

Not measured this way: `import`, which [decodes every piece](../bugs/T601-intra-refresh.md), and the cluster's added syncs and links. The bugs' files give those.

## Again at 773f661b

Three alternating runs of each commit, on 32 cores that ran nothing else.

| | c1d3c1c7 | 773f661b |
|---|---|---|
| CPU to plan `full-match.toml` | 8.9, 8.9, 9.0 s | 13.2, 13.7, 14.3 s |
| CPU to plan `three-cameras.toml` | 19.7, 20.0, 20.3 s | 26.6, 27.2, 28.0 s |
| The crowd of `run kestrel-arena.toml --fit`, in thousands | 400, 400, 400 | 400, 380, 410 |
| That run of 6 segments, which was always `kept` | 11.3, 11.5, 11.4 s | 11.6, 11.3, 11.7 s |

## The planner's last fixes

da52f6c8 against the fixes up to V112 and V230. These are single runs on one core of a busy machine, so a tenth either way means nothing.

| Example | Smallest budget, before and after | CPU seconds to plan, before | After |
|---|---|---|---|
| `full-match.toml` | 1,159 | 7.5 | 7.9 |
| `three-cameras.toml` | 1,370 | 14.3 | 17.3 |
| `half-time.toml` | 965 | 1.0 | 1.0 |
| `lte-stadium.toml` | 253 | 1.2 | 1.5 |
| `kestrel-arena.toml` | 965 | 1.4 | 1.5 |
| `tight-cell.toml` | 716 | 0.8 | 0.9 |
| `long-fades.toml` | 1,098 | 0.4 | 0.4 |
| `measured-venue/venue.toml` | 336 | 1.0 | 1.0 |

| Work | Slots, before and after | µs for a phone's segment, before | After |
|---|---|---|---|
| Kestrel Arena | 970 | 21.4 | 20.3 |
| Tight cell | 720 | 24.2 | 20.8 |
| Measured venue | 338 | 4.4 | 3.9 |
| A capped ladder | 1,125 | 19.9 | 18.0 |
| Football | 1,946 | 17.4 | 18.2 |

## Again at 982630f2

Three alternating runs of each commit, on 32 cores of an AMD EPYC. Other tenants held up the first three runs.

| | c1d3c1c7 | 982630f2 |
|---|---|---|
| CPU to plan `kestrel-arena.toml` | 3.8, 3.7, 2.7 s | 4.4, 4.1, 2.9 s |
| `tight-cell.toml` | 2.3, 2.2, 1.5 s | 2.7, 2.5, 1.7 s |
| `lte-stadium.toml` | 3.3, 3.1, 2.0 s | 3.4, 2.7, 2.4 s |
| `full-match.toml` | 11.3, 11.6, 8.5 s | 17.5, 16.4, 13.6 s |
| Their smallest budgets | 965, 716, 253 and 1,159 | The same |
| That of `measured-venue/venue.toml`, whose model [was fitted again](../bugs/V118-fit-for-the-smallest-layers.md) | 299 | 336 |
| The crowd of `run kestrel-arena.toml --fit`, in thousands | 320, 290, 380 | 310, 360, 370 |

Those runs of 8 segments missed nothing.

## Again at 66e16efe

Three alternating runs of each commit, on 32 cores of an AMD EPYC that ran nothing else. CPU is user and system time together.

| | c1d3c1c7 | 66e16efe |
|---|---|---|
| CPU to plan `kestrel-arena.toml` | 3.3, 3.5, 3.7 s | 3.8, 3.9, 4.3 s |
| `tight-cell.toml` | 1.8, 1.9, 2.1 s | 2.0, 2.1, 2.2 s |
| `full-match.toml` | 9.7, 10.8, 10.5 s | 15.6, 14.5, 15.2 s |
| `three-cameras.toml` | 22.5, 23.1, 24.1 s | 32.1, 29.0, 33.0 s |
| The crowd of `run kestrel-arena.toml --fit`, in thousands | 380, 400, 380 | 370, 410, 360 |

Those runs of 8 segments were `kept`, and missed nothing.
