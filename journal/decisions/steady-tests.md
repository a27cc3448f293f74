# Tests that do not depend on the machine's speed

## The problem

CI refused a whole day's work over one case, on a slower machine than ours. L8 said: "could not tell: one watcher costs 3% of a core with a browser's
headers, and 11% without".

We first took that for noise, since both figures seemed to be of the same work. They were not. The first request makes the page's predictions, once, and
fell in the 10 s "without". That request took 1.1 s of CPU on busy cores, and 0.3 s in 0.4.0. The case had allowed 1 s for it and all the polls.
After it a watcher costs 3% of a core, as the manual says.

## The method

A model read every case of `tests/cases` and its harness, and searched the other tests for sleeps, clocks and unseeded draws. Then the cases ran beside a
process that kept each of their cores busy for a third of the time, in bursts of about 0.5 s. The machine's load was 60 to 100 on 32 cores, and a linter was seen on
these cores too. So no run here was on a quiet machine.

## What failed

The 15 heavy cases and C15 had six cores.

| Case | With bursts | Cause |
|---|---|---|
| H12 | Could not tell: 2,095 missed at the restarts, and 19,724 in calm | The advised crowd has less slack than the bursts take. A burst at a restart would explain its earlier 1 failure in 7, which we did not see again. |
| H2 | Could not tell: 79,114 missed on the host that was not cut | The same |
| H8 | Could not tell: 1,146 missed on the other host | 1,200 receivers, forced, with a deadline of 200 ms |
| H14 | 400 receivers took 3 segments | The product's: [J261](../bugs/J261-restarts-at-the-limit.md) |
| H14, on two cores with no bursts | One restart took 80 to 100 ms, of 40 | Not found. The host has no wait that long, so we take it for a stall. |
| H18, the same | 31,380 outcomes off air | The product's: [J264](../bugs/J264-short-segments-are-not-sized.md) |
| C16, the same | Eight segments lacked slots | It needs 2.1 cores |

K9 passed by refusal. Runs at the limit of what is accepted missed nothing, but its advice was wrong: [J262](../bugs/J262-hint-at-receivers-is-refused.md).

151 light cases in real time ran two to a pair of cores, with the bursts. That is about a third of the CPU that the runner gives them.

| Case | Cause | Done |
|---|---|---|
| C24 | The product's: [J260](../bugs/J260-off-air-notice-waits-for-a-spread-block.md). It had passed by winning a race. | Fixed |
| B100 | Python sealed 259,200 records within an outage that may last 8 s | They are sealed before it. The outage now takes 2 to 3 s. |
| B122, C3, C9 | Hosts had `missed` outcomes, which is what a starved host reports | Left |
| C12, C23, O38 | A restarted node took 1 to 2 s to get going, past the lead or the 2 segments of a promise | Left |

Those six ran once, and their causes are read from logs and outcomes. They test limits that promises state, so a machine that is slow enough will fail them.

## What was replaced

| Case | It measured | Now | Exits 1 on |
|---|---|---|---|
| L8 | CPU time over 10 s | No answer is compressed, and polls and judgements are no more frequent than their periods | 0.4.0 |
| H12 | Misses of the advised crowd | The same limit on those. Besides, no thread of the back end may use a CPU of the phones, and no slot is lost. That found [J263](../bugs/J263-live-page-on-the-phones-cores.md). | 0.4.0 |
| H8 | The start of 600 receivers | A script holds the start up for 2 s | 0.4.0 |
| H11 | A calm control, first | The control runs only if there are misses to explain | Not run. Its rule is the same. |
| C16 | One stream on any machine | On under six cores, the same bytes in a round trip from a slower stream | A build with a fixed portion |
| B45 | CPU time, against a dense plan's | Its layers have no XOR rows | A build without the bound |
| J41 | 90 s of CPU | The plan fits its 900 slots, as before | A build without the sample |
| R6 | CPU time over 1 s | The host's threads come to rest | 0.4.0 |

What they no longer assert is speed: how long those two plans take. `bench/run limits` prints that, and what an advised crowd misses.

## What was put back

A tester who had written none of this found four replacements weaker than the cases, and we took them back.

| Case | The replacement | Why not |
|---|---|---|
| H14 | The quickest of three double crashes | That is a rerun until it passes. Its new unit test, and the run of the advised layout, stay. |
| H3 | Two of `run`'s own measurements, compared | It no longer ran the crowd |
| H12 | Only the CPUs of each thread | It checked the known cause, and not the harm |
| H11 | Could not tell if nothing was off air | That is what its bug looks like at its worst |

H2 and C2 had been changed to allow no miss at all in the struck segments. One stall of the machine would fail that, and their controls allow for one, so they
are as they were too. So H2, H3, H12 and H14 still need a machine on which nothing else takes a third of their cores.

The same tester counts these as weaker, and we left them: L8, B45 and J41 check the cause and have no limit on time, and C16 has another
workload on under six cores.

Commands no longer have 150 s each, which W2 and J41 came within a factor of three of. The runner still ends a case that hangs.

## The last two timed checks

We first kept these, since we saw nothing to count. But neither runs in real time, so Valgrind does no harm there. `bench/run limits` has both times.

| Case | It measured | Now | Tried on |
|---|---|---|---|
| F4 | 20 s for a read that took 99 s with its bug | At most 20 billion instructions, of which it takes 6.5. On a fifth of the file, at most 1.5 times those of a control with positive losses. | A search back to the file's start |
| W2 | 25 times the CPU time of a plan | The verdict and the page are there while the search runs, in a process with a limit of at most 120 s. Once that is killed, `simulate` ends. | A verdict that is not flushed. A search with no limit is awaited, and cannot pass. |

F4 first had a limit for each row, also on a tenth of the file. `234ee3c` failed it at once, by a fixed cost of 0.8 billion and a dearer row, with no search. The control cancels both.

The old W2 set its limit with `RLIMIT_CPU`, which the search inherited. So, by reading, it would have passed a search with no limit of its own. The new one takes 7 s,
and no longer bounds the work of `simulate` before the search.

## What we did not choose

| Option | Why not |
|---|---|
| Run a case again when it could not tell | It would hide a race such as J260's. |
| Count instructions | This machine has no counters, and Valgrind would slow real time. |
| Call a bug only if every strike misses, and calm segments do not | It is still luck, only rarer. |

## A host that is stopped just before the start is fixed

Cases B226 and J300 could not tell in a full run of e27ecbf7. They stopped a ready host 3 s after it got the run, and needed `run` not to
notice before it fixes the start, 5 s after the last node is ready. But an idle link is heard only once a second, so it can close 2 s after
the stop. `run` then rightly refused to start. Both now stop the host after 4 s, which leaves most of a second on either side.
Case C39 had the same setup, and got the same change. A second reader, a model, had J300 and C39 check that the stop is not too late.
