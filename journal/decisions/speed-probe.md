# How many phones a host has time for

## The problem

[Stand-ins](stand-ins.md) need each host's speed four times a second. Real lateness may not enter, since a phone's cost depends on its losses. A host's own busy receivers must not
read as a slow machine, and neighbours or a slower core must. The plan was to time a made-up cohort on a thread at the receivers' priority.

Two things slow a machine, and one timing cannot see both. Its cores get slower while their other threads are busy, which shows in CPU time. And other programs take the cores, which does not.
So the speed is the dealer's room, times the share of the cores that receivers can get, times the speed of those against the trial's.

## The share of the cores

Only the last row was built.

| Option | Against |
|---|---|
| A cohort's wall time | A thread that has just woken gets its first slice at once, and so sees no neighbour. A longer one waits for the host's own receivers. |
| The receivers' waits in the run queue | Up to seven share a core on purpose, and an idle host learns nothing. |
| Idle time and the receivers' own | A hungry neighbour takes whatever they leave. The reading is then their own load, which depends on losses, and falls with each phone that is shed. A neighbour that gives way at once looks the same. |
| Spinning on every core in each beat | It takes 60 ms to see a share of a tenth, so a quarter of the machine. |
| **Idle time and the receivers' own, and a *contest* only while that shows rivals** | A slowdown that grows is seen up to a second late. |

A contest spins on every core for 60 ms, once a second, and again at once if rivals take a fifth more of the cores. Whatever the host's receivers get meanwhile is left out of both sides, so the result does not depend on whether they were busy.

Hosts that share cores cannot read each other's children. They count all time at lowered priority as theirs, and hold no contest. If all of a run's hosts share one machine, no move could mend a slowdown,
and the dealer's figure stands with no probing.

## The speed of a core

This yardstick overrated rented machines, and [real phones have replaced it](trusting-a-reading.md). The figures on this page are from before that.

A *yardstick* of fixed work takes about 18 µs, and the median of five counts. The trial times it between real cohorts on all cores, so that both meet the same neighbours. The mean of the last second counts, up to 1.25 times the trial's speed.

We first made it of the vector kernels alone. It slowed by 38% while real phones went from 17 to 29 µs. These are 280 stretches of 50 ms on a busy machine, each part against Kestrel Arena's phones, in logarithms:

| Part | Slope | Correlation |
|---|---|---|
| Sums over 256 kB | 0.63 | 0.98 |
| Sums over 1 MB | 0.50 | 0.92 |
| Products | 0.71 | 0.97 |
| The hash | 0.69 | 0.96 |
| Scalar random draws | 1.25 | 0.97 |

We had guessed that the shared cache was the cause, and that a larger block would help. It did worst. Half of the yardstick is now scalar, which makes the slope about 1. The mix was fitted on one processor.

## What it reads

`bench/probe_bench`, for 10 s each on a busy machine, whose cores' speed really varied by 1.7 times. Readings are shares of the room at the trial.

| Receivers' load | Neighbours | Median reading | Really played | Reading by the phones' true speed | The probe's CPU |
|---|---|---|---|---|---|
| 80%, one receiver | None | 1.25 | All | 0.99 | 0.19% of a core |
| 150%, seven | None | 0.78 | 0.78 | 1.10 | 0.19% |
| 80%, four hosts on two cores | None | 1.02 | All | 0.98 | 0.15% |
| 0 | Two busy processes | 0.09 | | | 0.8% |
| 80% | Two busy processes | 0.14 | 0.13 | | 0.8% |
| 30% | One at idle priority | 1.06 | All | 0.97 | 4.4% |
| 80%, four hosts on two cores | One busy process | 0.54 | 0.68 | | 0.15% |

Single readings lay between 0.78 and 1.55 of the phones' speed in the same beat, partly since they average a second. That is far more than the 5% which the simulation of stand-ins calls harmless.
In two calm runs of ten hosts at 80%, stand-ins played 0.2% and 3.7% of the outcomes, and none was missed. So **on cores whose speed varies, a full match that is calm does move phones.**

- A contest's result was first dropped at any calm look. But busy receivers hide a neighbour of idle priority, so a tenth of the readings were 0. Now it is dropped only once the cores idle.
- A slowdown shows up to 0.75 s late, and a host that then kept all it has time for would never work that backlog off. So one that is too slow for its seats sheds half as much again as it lacks. This was reasoned, and not measured apart.

## What it does not see

- Stolen time is taken only from a core that runs, so a light load sees less of it than a heavy one would meet. That is a small dependence on losses. We could not make a hypervisor steal.
- A lowered quota counts, but was tried only with made-up readings.
- Beside hosts that share cores, a neighbour of lowered priority passes for a receiver.
- A host with fewer receivers than cores is judged by all its cores.
