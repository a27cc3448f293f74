# Where CI's time goes

## The problem

At 0ef8dea the whole CI took about 45 minutes on 32 cores, and `make test` 7.4. That run was cut short, so the 45 is an estimate. The goals were 25 and 5.

Each test holds its cores alone, so a stage takes the core-seconds that its tests hold, over 31, and any tail. The launcher now records what each test
holds and uses. The figures are of single runs, and this machine's speed varies: two runs of nearly the same commit took 430 and 349 s for `make test`.

| Stage at 875b880 | Seconds | Core-seconds held | Used |
|---|---|---|---|
| Builds, with a warm cache | 51 | | |
| `make test` | 349 | 13,000 in the run of 430 s | 8,000 |
| `make test-faults` | 1,127 | 30,400 | 7,300 |
| `.ci/checks`, with no cache for clang-tidy | 750 | 15,900 | 13,400 |

That is 38 minutes. **The fault tests alone need 19, however they are packed.** They use a quarter of their cores on average, but in bursts, and
[fewer cores made them fail](../decisions/test-scheduler.md). So 25 minutes would leave 6 for all else, and we did not get there.

## What each change gained by itself

| Change | Gain | In 875b880 |
|---|---|---|
| One core for the planner's long tests under AddressSanitizer | The longest took 392 s on four cores, and takes 152 s on one | Yes |
| One core for the made-up histories of absence, which had three | About 2,700 core-seconds | Yes |
| One core for cases with no clock | None that the noise showed: `make test` went from 444 to 430 s | Yes |
| A check of one core for each file's clang-tidy | Lint held 6,400 core-seconds, and holds 4,300 | Yes |
| A note of each input that clang-tidy has passed | 0.35 s for an unchanged file, where the mean is 7.6 | Still empty |
| A noted time for the emulated comparisons | They had none, started last, and ran alone for 233 s | No |
| Those histories leave ThreadSanitizer, since they have one thread | 490 core-seconds | No |
| `-O2` for the sanitizers | See below | No |

One test of the planner, which takes 1.8 s without sanitizers, with only the six files of its sampler compiled differently:

| Under AddressSanitizer | Seconds | CPU seconds |
|---|---|---|
| `-O1`, on many cores | 25.0 | 42 |
| The same on one core | 24.1 | 19 |
| Without the fuzzers' edge counters | 12.1 | 18 |
| `-O2` | 12.0 | 18 |
| Both | 10.1 | 15 |

We had thought that edge counters cost next to nothing. But all threads write the same ones. A build without them would be a fifth, so those tests got one core instead.
At `-O1`, 42% of the time went to calls of `std::array`'s index operator.

With `-O2` and a quicker planner together, 55 long tests under AddressSanitizer used 1,200 CPU seconds for 2,400. Emulated tests gained only 28%, so the planner's longest are still left out there.
The four tests of `Audit/SlowMotley` set the length of `make test`: they took 273 to 399 s in the run of 430, on about two of their four cores.

## What did not pay

| Idea | Result |
|---|---|
| Drop clang-tidy's dearest checks | In three files the dearest had 8.5% of the matchers' time, and it checks our names |
| No stack traces or a smaller quarantine in AddressSanitizer | Nothing for the planner, and at most 15% for the histories. Reports would be worse. |
| A simpler CPU for QEMU, `cortex-a72` | 13.8 CPU seconds for 15.5, in one test |
| Keep Python's bytecode | The quickest kind of case takes 1.6 s for 1.8, which is some 10 s of CI |
| Shorten a trial's start and end | Of the 16 s of `corruption`, 2 come before `run` and 2.5 after it |
| Run linters on the idle share of the fault tests' cores | Not tried again. It is what made CI fail before. |

## What is left to pack

At 9133243 CI took 31 minutes. We guessed that the lock on cases at full load and a few long tests set that. But nearly all 31 cores were held throughout, except for 157 s of tests
that run alone and one tail of 30 s. That was a trial of seven cores, which waited while smaller tests took each core that came free. The widest now start first.
Splitting the longest tests would free no core-seconds, so we left them whole.

## Stalls

We stopped each unit test, with all its processes, for 2 s at growing intervals. In a second pass the stops were of 1.3 s and came sooner. Both ran at 0ef8dea.

| Tests | Failed |
|---|---|
| 322 of the store, network, control, node, layout, feed's parts, system, web and simulation, of which 147 lasted long enough to be stopped | `Dials.DoNotWaitForTheKernelToRepeatALostSyn` |
| Those of the receivers, their pool and the towers' parts, in the second pass | None |
| Those of the host, in the second pass | 17 of the 28 of `HostRunTest`, and `GapWatch.StarvationIsNoGap` |

We had guessed that the store's would be the worst. `HostRunTest` now has the [test clock](../decisions/test-clock.md). The other two test the kernel's own timing for half a second or less, and are left.

A stall can still fail a case of `tests/cases` that demands a kept promise. We did not count how many do. Their programs share the machine's clock, and we found no
cure but to run them again or to excuse misses, which would make them weaker.

## One queue

At 491e7f72 CI took 37 to 39 minutes, and the goal was 30. These changes cannot disturb a fault test, so they came first.

| Change | Gain by itself |
|---|---|
| Tell CTest of 31 cores and not 32 | One core is kept spare, so CTest always believed that it could start one more test, and tried every waiting one whenever a test ended. 3,000 tests of 0.1 s took 35 s, and take 17. |
| `make test` and the checks in one queue | One tail less. Not timed alone. All 31 cores are now held until the end. |
| A test with no clock has one core fewer, and shares the spare one | Not timed alone. The four longest audits hold three cores and use 2.9 to 3.2, where they held four. |
| QEMU emulates a Cortex-A72 | 11% of the emulation, as above |
| CI installs ccache | Nothing on a new machine. Four builds with a partly filled cache took 306 s, and with a full one 58 s. clang-tidy took 173 s, and takes 6. |

With full caches, 084e8ae8 took 34.6 minutes on 32 Intel vCPUs, with 28 more fault tests than 491e7f72. A new machine needs at least 7 minutes more.
**So the goal is missed by 5 minutes, or by 12 and more.** The earlier figures are from other machines, and we did not run 491e7f72 on this one.

| Stage | Seconds | Core-seconds held | Used |
|---|---|---|---|
| Builds | 58 | | |
| Tests and checks | 624 | 19,100 | 13,800 |
| Fault tests | 1,393 | 36,800 | 7,100 |

The fault tests use a fifth of what they hold, so only their sharing of cores can close the gap. That waits for evidence that they stay steady now that a cohort is played again after a stall.

These were not built:

| Idea | Why not |
|---|---|
| Two slots to a core, of which a test with no clock takes one | CTest may give a test both slots of one core, which would leave its threads untested. |
| A phase of its own for tests with no clock, with overlapping cores | Some cases limit a command's time, and the longest audit would outlast the phase. |
| Precompiled headers | They saved 20% on 20 files, which is about a minute of a first build. But clang-tidy cannot read GCC's, and ccache takes them only with looser checks. |
| Notes of passed tests, by program and input | The core changed in 14 of 18 recent periods of 90 minutes, so few would hit. |
| A second machine | It would give about 20 minutes, but CI has one. |
