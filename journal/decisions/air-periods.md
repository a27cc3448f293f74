# Air periods that a segment does not hold whole

## The problem

Broadcast gets part of a carrier: so many ms of every period. The periods run on whatever the video does. Ours began anew with each
segment, so that every frame had one timing. With 40 ms in every 320 and segments of 1 s:

| | A carrier | 0.5.0 |
|---|---|---|
| Windows in 8 s | 25 | 32 |
| Share of the time | 12.5% | 16% |
| Longest time on air | 40 ms | 80 ms, across each segment's end |

So plans were proved for slots that no carrier has ([M301](../bugs/M301-air-periods-restart.md)). The manual stated the restart, but its own
example, 20 ms in 80, was such a case.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Let the periods run on, with a timing for each phase | Takes any segment length | There are period / gcd(period, segment) phases: 8 here, and 64 for 102.4 ms. The channel's samplers, the planner's tables, its four certifiers and the feed all keep one timing. The promise holds whichever segments a group is present for, so each phase needs its own certificate |
| Run on, and prove only the phase that looks worst | Cheap | A ranking is no proof. That was [N7](../bugs/N7-unseen-phase-and-offset.md) |
| Use only the air time that every phase has | One timing, and sound | Here there is none |
| Stretch the period until it divides, unasked | The share is right | The packets still miss the real windows |
| Refuse, and offer the segment lengths that hold whole periods | Every timing that is accepted is a carrier's | The video must be cut to that length |

With whole periods, starting anew and running on are the same thing, so no certificate, sampler or stored format changes. The offer keeps
the slots a second: 125 in 1,000 ms become 120 in 960, or 160 in 1,280. At 25 frames a second those are 24 and 32 frames. Where no length
in whole ms will do, it offers the nearest period that divides.

## What is left

A venue whose segment length is fixed, on a period that does not divide it, cannot be planned. The first option is the cure, once the
planner takes a run as a list of cases: a phase is then one more kind of case.
