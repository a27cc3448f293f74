# Which tests would fail on a slower machine

## The problem

CI failed three times for its machine's speed: [V380](../bugs/V380-advice-test-needs-a-fast-machine.md) and [V381](../bugs/V381-sizing-case-needs-a-fast-machine.md). A model looked for the next such test at 11b067f0,
and found [one](../bugs/V430-redialling-case-needs-a-fast-machine.md). Most figures are of one run, so they say little about chance.

## Sizing

A patched `run` multiplied all its measured costs until it would refuse, noted the factor, and ended. That covered about 490 fault tests, up to the first accepted run of each.
Planted bugs were left out.

| Accepted run | Refused at this slowdown |
|---|---|
| The crowds that `run` advises or fits | 1.6 to 1.9, but they shrink with the machine |
| H14's advised receivers, H4, K9 | 1.45, 2.4 and 3.2. They may be refused. |
| `overload`, `cohorts_stopped`, T106 | 4.9, 6 and 6.6 |
| All others but W3 | 7.6 or more |

Tests shared cores for this, and **that misled us twice**. `cohorts_stopped` showed 1.3, and V63 was refused. On cores of its own, V63 has 1.2 and needs 0.49.

## Advice

A page gives its search at least 20 s of CPU. After V380's, the longest took 9.5 s (`test_it_mends_both_groups_that_an_event_struck`), 6.9 s and 4 s.

## Real time

A real-time process took 30% of every core, in each millisecond. About 180 of the 583 fault tests ran so: the newest, and nearly all of six cores or more. So did 99 unit tests of hosts and towers.
Only H11 failed on cores of its own. V162 failed beside five other tests, and passed twice alone. The sanitizers' builds were not tried.

| Case | Margin |
|---|---|
| V181b | Its new host may start 3 s later. We tried no more. |
| V350b | Its nodes may start 2 s later, but not 4 s |
| V356 | Segment 10 was `down` in 7 runs of 7, and segment 9 in 4. It needs one. |
| H2, H3, H12, C2 | No outcome was missed |
