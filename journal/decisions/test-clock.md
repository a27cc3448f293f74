# A clock for tests of whole nodes

## The problem

The tests of towers, collectors and the feed run real nodes on one loop, and the nodes read `BootClock`. If the machine stalls for longer than
the lead, a tower rightly gives up slots that its test expects. See [M800](../bugs/M800-tower-tests-fail-in-a-stall.md).

## The options

| Option | Verdict |
|---|---|
| Hand a clock to every class | Not built. The cluster reads the clock on 140 lines, and on workers' threads too. |
| A clock that only the test's loop steps | Not built. A node that ends waits for a worker whose time limit would then never pass. And a tower that blocks its loop would stop the clock, and pass. |
| Longer times in the tests | Not built. They would be less strict, and a longer stall would fail them still. |
| **The true rate, less the time in which the whole process stood still** | Chosen. |

`set_clock_source` passes a clock into a process. `TestClock` counts at most 20 ms between two readings, and a thread of its own reads it every 5 ms.
A test can also hold it and move it by hand. Its atomics are relaxed, since a lock at each reading would order all threads and hide races from ThreadSanitizer.

## The numbers

Each test's process group was stopped for 3 s after every 0.4 s.

| Tests | Failed before | Fail now |
|---|---|---|
| Towers, with up to 14 stops | 2 of 21 | 0 of 23 |
| Collectors, with up to 6 | 0 of 33 | 0 of 34 |
| The feed, with up to 6 | 0 of 21 | 0 of 21 |
| `Feed.ATowerWithNoNewSlotsIsNoNews`, with stops of 1 s at four quicker rhythms | 3 of 4 | 0 of 4 |

The clock alone was not enough. That last test still failed once, since its wait of two beats went by the kernel's time, and a stop used it up. The fixtures'
waits now go by the test's clock.

A tower that sleeps for 2.2 s on its loop still fails `Towers.SendEverySlotBeforeItsAirTime…`. One that sends slots after their air time still fails
`Towers.AirTimeLostInAStandstill…`, which now moves the clock where it slept.

## What it does not cover

Timers and sleeps keep the kernel's time. The tests of hosts and receivers share instants with child processes, so they keep the real clock, and a stall can still
fail those of `HostRunTest` that demand a decode in time. The store's tests keep it too, as etcd does.
