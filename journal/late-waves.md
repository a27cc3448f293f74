# Waves after a late block

## The problem

With a spread of 950 ms, a cut of 1.2 s can publish a block 0.45 s after its opening. Every wave that is overdue then starts at once, and cohorts outlast their margin.
This is not solved.

## What was tried

Kestrel Arena ran in 975 slots for ten segments, with `--fit`, on two cores of a busy machine. Both hosts were cut for 1.2 s, at 1.9, 4.93 and 7.8 s.

| Receivers on a host | Waves count from | Outcomes missed, with the crowd of each run |
|---|---|---|
| 1 | | 0 with 26,000 |
| 40 | The opening, as now | 2,512 with 29,000; 963 and 3,213 with 32,000; 1,796 with 45,000 |
| 40 | When each receiver first sees the block | 191 and 7,249 with 26,000 |
| 40 | [When the host publishes it](late-waves.patch) | 352 with 33,000; 2,520 with 39,000; 18,047 with 48,000 |

Both changes close the waves up into the time that is left. Neither was clearly better, so neither was kept. Our guess is that waves then come faster than the cores
finish them, and that nearly every cohort suffers. A cure may need each wave to wait for the one before.
