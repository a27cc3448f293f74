# One scheduler for all tests

## The problem

About 525 tests ran on a real clock, and four of five runs of CI failed, each for one test. Three schedulers took turns. CTest counted cores but pinned nothing. The checker's runner
started a trial for every three cores, also unpinned. The runner of the bug cases pinned, but gave a case fewer cores than it wanted in silence. The last two reported only at their end,
and lint and the emulator ran beside them all at idle priority. A run took 38 to 45 minutes on 32 cores.

## Options

| Option | Outcome |
|---|---|
| pytest-xdist | Not built. It knows nothing of cores or of the C++ tests. |
| One runner of our own for everything | Not built. It would be a third copy of what CTest does. |
| CTest's `PROCESSORS` alone | What we had. It says how many cores, and not which. |
| **CTest's resource groups** | Each core is a resource, and a launcher of ten lines pins the test. |

The list of cores is made as CTest starts, from its own affinity, so `taskset` and containers need no setting. CMake 3.25 has no launcher for discovered tests, so we use the property for an emulator.

Each case of a bug became a function in a file for its subject. A script moved them, and compared each body's syntax tree before and after. Two differ on purpose, since they ran a third by its file name.
A case still runs in a process of its own, since many enter namespaces or change limits. An open bug's case used to be an expected failure even if it could not tell. Now it must show the bug, or in real time pass.

## Wrong guesses

| We thought | But |
|---|---|
| Pinned cores are a test's own | They share caches, and virtual ones probably physical cores. H12 runs the largest crowd that `run` advises. At bd983b5 it missed 4,266 of 1.5 million outcomes beside four other heavy cases, and failed CI. Beside compilers on other cores it missed 22%. So tests at full load take turns, and H12 runs alone. We did not prove that this was the cause of the first failure. |
| A trial needs the three cores that its runner counted | That was its mean. Pinned to three, `relays_without_slack` and `first_tier` missed 4 and 2 outcomes as eight paused hosts woke together. In the first, the hosts spent 740 ms of CPU on a segment that had 300 ms left. So a trial with two tiers has four cores, and seven with 28 hosts or a deadline of 200 ms. |
| A test with no clock needs one core | `simulate` takes its threads from the affinity, so its threads would have gone untested. The default is two, but for cases with no clock. |
| Idle priority makes the emulator free | Its planner tests took 20,800 s in all, where the same machine needs 2,100 for more tests. The longest 33 are no longer emulated, which is a loss. Plans and outcomes are still compared between the two architectures. |

## Declaring cores

| Kind | Declares its cores in |
|---|---|
| A C++ test | `tests/scheduler/Schedule.cmake` |
| A pytest test | `@pytest.mark.needs(cores=4, faults=True)`. Without it, it gets two cores in `make test`. |
| A schedule, and a planted bug on it | `Schedule.needs` |
| A case | `@case("ID")`, on one core, or `@fault_case("ID")` in real time, on two. Both take `cores`. |

In `make test`, a test with no clock has one core fewer to itself, and shares a spare one. Those are the tests of `core` and `study`, and those in
`tests/cli` and `tests/compat` that have no browser and no mark `clock=True`. Cases of 6 cores take turns, and one with `alone=True` has the machine to itself.
A case that needs root is skipped without it. The planner's audit runs only in part under AddressSanitizer.

The longest tests start first, by the times in `tests/scheduler/seconds.txt`. After adding a long test, run it with
`LAYERCAST_TEST_USAGE` set to a file's full path, and give that file to `tests/scheduler/note-seconds`.
