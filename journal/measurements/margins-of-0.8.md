# Which tests are nearest to failing by chance, in 0.8.0

## The problem

CI refused 4a7bba9e for two of its 639 fault tests: [Z2100](../bugs/Z2100-a-restart-waits-behind-handshakes.md) and [Z2200](../bugs/Z2200-etcds-that-start-together.md).
Its log showed 30 other tests, and each took 4 to 32 s longer than here. One that mostly computes took twice as long. We do not know whether the CPU or the disk was slower, nor for how long.

## The method

A model read nearly all real-time cases, their harness and the tests of live video. CTest's results now keep what a passing case prints, so one whole run, at 57a39bf5, gave each case's figure.

A few cases then ran *slowed*: a real-time thread took 0.3 ms of every 0.65 on each of their cores, on a machine that was busy with builds.
**We took that for half speed, and it was worse.** B100's outage took three to four times as long. So it ranks tests, and says little of their chance in CI.

## Margins

| Case | Limit | In the whole run | Slowed |
|---|---|---|---|
| C2 | 2,900 misses in its control | **Failed**, with 6,270 | Not tried |
| V470 | Under 200 ms to resume | Over 100 ms | See below |
| P10 | The harness killed its trial after 85 s | 65 s in all, and 72 s in an earlier run | Not tried |
| B100 | An outage of 8 s | 1.9 s | 5.7, 8.5 and 8.7 s, so it **failed twice** |
| T503 | 6 relays dialled | 6 | 6 in seven runs, so it is no matter of speed |
| C14 | No slot lacking | None | None in two runs |
| C24, J260 | A notice by 5.6 s | 4.8 s | Not tried |
| H14, J81, T106, C23 | 2 segments | 1 | Not tried |
| V62, V274 | 2 segments, unless refused | Refused, for an estimate of 160 and 600 ms | Not tried. A faster machine may accept V274, at 500 ms. |

C2's misses lay in the two segments after its last pause, where phones took about twice their timed cost. A host that wakes first plays a segment from which it is absent anyway.
That took 0.27 s, and 0.11 s were lacking. We did not try skipping it.

## A limit that was only meant for hangs (Z2201)

Cases that hold a whole trial had it killed after 85 s. No promise states that time, and P10 on CI's machine would have come within seconds of it.
The kill is gone. The lab's own limits on each step stay, and the runner still fails a case that hangs. Nor do those trials run the judge any more, since no case read its findings.

## V470 shares one core with ten nodes (Z2202)

These are the milliseconds that the host counted as its own delay. When its parents wake, they catch up on the same cores.

| Cores | Not slowed | Slowed | Failed when slowed |
|---|---|---|---|
| 1 | 58 to 111 | 323 to 982 | 9 of 9 |
| 1, with [quick looks after a wait](../patches/quick-looks-after-a-wait.patch) | 59 to 117 | 258 to 953 | 9 of 9 |
| 2 | | 136 to 1,200 | 2 of 7 |
| 3 | | 76 to 193 | 0 of 6 |

We first blamed the host's looks, which are 50 ms apart again by the time it gets the run. Quicker ones gained nothing that we could measure, so they stay out.

The bug adds a pause of 220 ms however many cores there are. Release 0.7.0 has it, and failed three times of three on many cores.
So [three cores](../patches/v470-on-three-cores.patch) would still catch it. But they would make the case easier, and it keeps its one. **It can fail on a machine that is much slower than this.**

## Looked at, and left

| Suspect | Why it stays |
|---|---|
| Clusters draw one of 7.6 million addresses | By arithmetic, two collide in under one run of CI in 1,000 |
| Tests of live video free a UDP port, and bind it later | Few other tests draw such ports |
| A host of a pool takes the first free ports, and T503 names 7600 | About 20 other hosts would have to come first |

## The length of CI

At fcdd8960 the fault tests took 1,570 s. For the first 290, ten that need the machine to themselves ran one by one. After that, 30 or 31 cores were taken at every look until the last seconds.
So no order gains anything, and we left `seconds.txt` alone. Only sharing cores, or fewer tests, would reach 30 minutes.
