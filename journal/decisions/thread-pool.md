# One pool of threads

## The problem

Each parallel loop started threads of its own, at most six. One plan of full-match started 793. On six cores, a dense plan
of Kestrel Arena took 2.26 s for 2.18 s of CPU.

The planner's loops nest four deep, and run under locks: the first thread to ask for a table makes it while others wait.
The pool must also work under ThreadSanitizer, on aarch64, and inside other people's programs.

## The options

Only the last was built. The others were weighed on paper.

| Library | Why not |
|---|---|
| oneTBB | Debian's is not built for ThreadSanitizer, so we would have to suppress reports that pass through it. A waiting thread steals other work, which under a lock can deadlock unless every loop is isolated. It is one more library for users to install. |
| OpenMP | The same trouble with the sanitizer. Nested loops either run on one thread or multiply the threads. |
| **Asio's `thread_pool`** | Chosen. The program has Asio already. It is all headers, so the sanitizer sees through it and the library needs nothing more at run time. Idle threads sleep. |

Asio has no loops, so about 70 lines are ours. Whoever starts a loop takes turns too, and offers the rest to the pool. It then waits only for
turns that have begun, and never runs another loop's. So no loop depends on a free thread, and none can deadlock
under a lock. The price is that a thread which waits leaves its core idle.

| Case | What the pool does |
|---|---|
| A long sweep keeps every thread busy | Inner loops' offers would pile up without end, so at most 4,096 wait. |
| The user's program forks, or exits | The pool is never destroyed. A child has none of its threads, and its loops run on the caller. |
| It handles signals itself | The threads block them all. |
| The machine allows no more threads | It goes on with fewer. |
| A tower shares a machine with phones | A node plans on one thread, and starts no pool. |

## What it gains

We replaced the loop with one that runs every turn in order and adds up the longest turn of each loop. That gives the time
on 32 cores if waking a thread cost nothing. In seconds, at about de6648c:

| `plan` of | CPU | Longest chain |
|---|---|---|
| kestrel-arena | 2.0 | 0.51 |
| Football | 4.9 | 0.56 |
| full-match | 7.9 | 0.53 |
| tight-cell, `--compare` | 3.4 | 0.57 |
| 300 spots, refused | 7.8 | 0.96 |
| Eight modes, 5,400 segments | 25.4 | 1.66 |
| Four groups of traces in seven modes, refused | 11.9 | 2.79 |

We had expected the matches to have the longest chains. They have thousands of segments to share out, where a steady run has
four groups. Its chain is 45 rounds of the profile (0.05 s), the risk's patterns (0.06), two predictions of the
same run (0.12) and a headroom (0.09).

The search now keeps its prediction for the report. A group's three measures of risk run side by side, as do the first three seats of a mean.
Together they took that chain from 0.50 s to 0.28, and the CPU time from 2.0 s to 1.5. Each is one run on a busy machine, where the parts that
did not change were also about a quarter faster. The wait on 32 quiet cores was not measured again.

Probing several budgets at once would shorten the chain too. We left it out, since it spends CPU on probes that
are thrown away.

Every turn writes to a place of its own, and sums are taken in a fixed order. One test compares the policy on one
thread and on five. Another does so for a sweep with rivals, and takes the nested loops through ThreadSanitizer.
