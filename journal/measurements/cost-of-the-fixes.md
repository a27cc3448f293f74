# A phone's time after the first fixes of 0.8.0

e09af1e2 and 8a4aa037 ran in turn, three times each, on 32 vCPUs of an AMD EPYC without GFNI that ran nothing else. Each figure is the µs of CPU time that one more phone adds to a segment,
at 0.5% above the smallest budget, by [the manual's method](../../docs/figures.md#phones). The five works ran side by side, on a thread each.

| Work | Slots, in both | e09af1e2 | 8a4aa037 |
|---|---|---|---|
| Kestrel Arena | 970 | 33.1, 34.2, 36.1 | 29.1, 29.4, 30.2 |
| The tight cell | 720 | 34.0, 36.0, 38.1 | 33.8, 35.5, 36.1 |
| The measured venue | 338 | 6.0, 7.1, 7.4 | 5.2, 5.7, 5.4 |
| The capped ladder | 1,125 | 26.6, 29.2, 30.8 | 20.4, 21.9, 22.7 |
| Football | 1,946 | 23.9, 25.3, 27.0 | 19.7, 20.7, 20.1 |
| Geometric mean | | 21.2, 23.0, 24.3 | 18.3, 19.3, 19.3 |

The tight cell has gained nothing: its runs lie within the old range. Planning took as much CPU time as before, within a tenth.

Kestrel Arena took 24 µs [on another day](speed-0.8.md), while a code could cost 0.5% of the bitrate. With [the limit of 0.25% restored](../checks/loosened-tests.md), its base layer is dense again, and its bitrate is 3,494 kbit/s, for 3,495 at e09af1e2.
That change was not timed by itself. GFNI was not timed again.
