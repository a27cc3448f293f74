# How far a host may trust a reading of its speed

## The problem

Five million phones [lost a third of their machines four times](../measurements/trials-0.8.md#cheap-machines), and each time some were out for 16 segments or more.
Real lateness may not steer a move, since it depends on the phones' losses. So all rests on [the probe](speed-probe.md), and its readings had never been recorded on rented machines.

[A patch](../patches/log-readings.patch) logged them in [five pilots](../measurements/trials-0.8-again.md#the-pilots) of 15 hosts with 6 cores. A host's *true speed* below is the time of its receivers and its idle time,
divided by what its phones really cost. Each pilot ran once, on other machines, so small differences mean nothing.

| Pilot | What it added | Phones | Readings, of the true speed | Outcomes that nobody played, after 5 hosts were lost |
|---|---|---|---|---|
| 1 | Guests go to the least full host | 2,050,000 | 0.95 to 1.12 | 323,109 in 64 segments |
| 2 | Trust of 90%, a cap on luck, and the median of five yardsticks | 1,863,557 | 0.91 to 1.19 | 165,600 in 75 |
| 4 | The yardstick is real phones | 1,962,288 | 0.88 to 1.00 | 46,001 in 75 |
| 5 | A running mean in place of the median | 1,972,980 | 0.87 to 0.99 | **3,900, all in the segment of the loss** |

## Nobody can use all of its speed

In pilot 1, stand-ins ended each segment at its deadline with 0.2 to 0.5 cores idle, and 82 to 89% of their reading in use. They offered 95% of it, and shed only above 100%. One stayed so for 30 s beside others with time.
By reading, a guest waits for every home that is due, even where two of those share a core. That was not traced.

| Option | Finding |
|---|---|
| [A collector moves guests from full stand-ins to idler ones](../patches/stand-ins-levelling.patch) | Built, and tried in virtual time only. Each move renews a probation, so guests went home late, and three tests of coming to rest failed. |
| Read 10% less for all purposes | Not built. A calm, full host would hand over seats that it can play. |
| **Read 10% less where that leaves time for guests** | A stand-in offers 85.5% of its reading, and sheds above 90%. Sizing counts the same 85.5%. |

**This costs a tenth of the crowd on separate machines.** Ten equal ones are now fitted to 73% of their timed room, where the goal was 80% and the rule gave 81%. That goal and the limit of two segments
cannot both be met on such machines, and the limit is a promise. Hosts that all share one machine have no probe, and are sized as before.

## What to time

Pilot 2 was hardly better. Four hosts read 14 to 19% too high, and those were the ones whose system calls were dear. Pilot 3 timed [other work](../patches/other-yardsticks.patch) four times a second beside a calm run.
These are its errors against the real phones' cost, over stretches of 5 s, about their median:

| Work | Standard deviation | The most overrated host |
|---|---|---|
| The yardstick of kernels and draws, as the median of five rounds | 8% | 15% |
| The mean of 40 rounds, so that interrupts count | 9% | 16% |
| Its first round, from cold caches | 17% | 27% |
| Sums over 2 MB, warm and cold | 13% and 34% | 15% and 51% |
| Twenty system calls | 8% | 10% |
| The best mix of two of those | 7% | Not counted |
| **64 made-up phones** | 5% | 4% |

We had guessed at interrupts, and then at the shared cache. Neither explains it, and we do not know what does. So the yardstick is now 32 phones of a built-in stadium, on a block that the host makes itself.
It takes about 1 ms in each beat, or 0.4% of a core. The run's own block would need its plan, and its phones would meet the run's channel events. How well these phones stand for other codes was not measured.

## How to smooth it

A single yardstick is of one virtual core, and takes either about 14 or about 25 µs a phone, presumably as its other thread idles or not. A host's true speed varied by only 3 to 11%.
We first took the median of five, against strays of four times the usual. **That was the worst choice:** it jumps between the two values. In pilot 4 a host read 388,000 and 214,000 within two seconds,
and guests moved all the time. Each move has the open segments played twice. Replayed on pilot 3's samples:

| Estimate | Error against the next 2 s | Change from second to second |
|---|---|---|
| The median of 5 | 12% | 14% |
| The mean of 4, as before | 10% | 13% |
| The mean of 8 | 8% | 7% |
| The mean of 16 | 7% | 3% |
| The mean of 32 | 6% | 2% |

The gauge keeps a running mean that gives each sample a sixteenth, and counts a stray as twice the mean at most. Four in a row that are all a quarter slower replace it, so a halved core still shows within a second.
A smaller slowdown, and any gain, take several seconds.

## Smaller changes

None of these was measured by itself on real machines.

- **Guests go to the host that is least full,** and not to the one with the most free room. That one had taken [a whole zone](../measurements/trials-0.8.md#what-else-it-showed).
  Sixteen pieces for eight saved 3% of the outcomes lost in virtual time, took 75% more orders, and were not kept.
- **A timing loses two kinds of luck.** No machine counts as more than a quarter faster than the median with its processor, and none as cheaper beside its yardstick than that median.
  In pilot 1 that ratio was 0.90 to 1.08 in the timing, but 0.94 to 1.01 on air for nine hosts of ten.
- **Stolen time caps a contest's result:** [Z2300](../bugs/Z2300-a-contest-hides-stolen-cores.md).

What is left is [Z2301](../bugs/Z2301-a-full-stand-in-leaves-a-few-guests-out.md).
