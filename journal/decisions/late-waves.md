# Waves after a cut

## The problem

With 40 receivers to a core and a spread of 950 ms, a cut of 1.2 s makes cohorts outlast their margin.
We first believed that the block was published 0.45 s after its opening, and that every overdue wave then started at once.

## What was tried

Kestrel Arena ran in 975 slots for ten segments, with `--fit`, on two cores of a busy machine. Both hosts were cut for 1.2 s, at 1.9, 4.93 and 7.8 s.

| Receivers on a host | Waves count from | Outcomes missed, with the crowd of each run |
|---|---|---|
| 1 | | 0 with 26,000 |
| 40 | The opening, as now | 2,512 with 29,000; 963 and 3,213 with 32,000; 1,796 with 45,000 |
| 40 | When each receiver first sees the block | 191 and 7,249 with 26,000 |
| 40 | [When the host publishes it](../patches/late-waves.patch) | 352 with 33,000; 2,520 with 39,000; 18,047 with 48,000 |

Both changes close the waves up into the time that is left. Neither was clearly better, so neither was kept.

## The block was not late

The verdict of the run with 29,000 phones tells against that cause in three ways:

- A block's last slot is sent 2 s before its opening, and the longest `feed_delay_ms` was 1,536. So every block was whole about 0.46 s *before* it opened.
- The misses of a late block become `feed`, or take an excuse. All 2,512 were `missed`.
- `decode_ms` had a median of 416 and a maximum of 816, as undisturbed waves over 800 ms give.

The misses lay in segments 2, 5 and 8, which were being played as the cuts ended. Our second guess was that the nodes starve receivers at nice 19. That was the lesser half.

## What holds a cohort up

We recorded runs with `perf record --switch-events --sample-cpu`, and summed who had the core while a preempted receiver waited.

- As a cut ends, the nodes take about one core of the two for 200 to 300 ms. Two thirds of our nodes' time is then in libcrypto, as the hosts link up again.
- The timetable still wakes a wave every 20 ms, with 10 ms of work. Soon seven or eight receivers are awake on one core.
- They preempt each other every 4 ms, within their cohorts. So a cohort of 1.4 ms waits 35 to 68 ms, mostly for other receivers.
- At nice 19 the nodes suffice by themselves: two receivers waited 84 ms for nodes alone.

The work itself fits. The cores are nearly idle in the last fifth of each segment.

## Options

Two vCPUs of a busy AMD EPYC with GFNI, with the same scenario. Each figure is the misses of one run, and the runs of each batch alternated.

| Option | 38,000 phones, forced | With `--fit`: 25,000 to 44,000 |
|---|---|---|
| be1d9364 | 4,047; 7,066; 1,647 | 44; 3,398; 3,608; 5,668 |
| [Priority by one wave](../patches/late-waves-priority.patch), until a receiver is a quarter of a frame late | 994; 1,123; 737 | 303; 343 |
| Yield between cohorts | 48; 9,007; 0 | 127; 113; 90 |
| Both | 0; 384; 614 | 0; 0; 0; 176 |
| **Both, until a receiver has phones left at a deadline** | Not run | 0 in all eight. The longest cohort took 21 to 35 ms of its 50. |

A receiver that yields gives up its core when no margin is running. One that is preempted all the same waits for a cohort of each neighbour, and not for a time slice.
Receivers yield only where there are waves. A lone one has nobody to make way for.

A process without privileges cannot raise its priority again, so it drops once. Dropping early did harm: among neighbours that had not dropped yet, one receiver waited 345 ms.
At a deadline its outcomes are lost already. The run that missed 176 also met a spell in which a phone cost up to 1.6 times its usual time.

We did not try to make the handshakes cheaper. Resumed sessions would skip the check of the certificate.

## The cost under overload

In the first segment of an overload all waves are awake at the higher priority. So at most 16 waves are counted. These runs forced 300,000 phones on the two cores, once each.
None had an outcome that was `off_air`, `feed` or absent.

| Hosts × receivers | Longest `feed_delay_ms`, before | After | Missed, before | After |
|---|---|---|---|---|
| 2 × 40 | 12 | 23 | 79% | 81% |
| 10 × 8 | 64 | 57 | 78% | 83% |
| 2 × 400 | 808 | 43 | 71% | 86% |

So the feed stays far within its lead of 2 s, but an overloaded run plays fewer phones in time.

## What remains

After a pause of both hosts for 1.5 s, two cuts cost 0 and 48 outcomes in two runs. A pause across a deadline lowers the priority as overload does.
