# Margins of the fault tests

## The problem

At 9133243 CI failed after two runs that had passed, because a planted bug was [caught only by luck](../bugs/S100-planted-bug-caught-by-luck.md). A pass says nothing of how near a test came
to failing. So we asked of each planted bug what makes the judge object, and counted the objections. The counts are of one to three trials at d69b66c4, beside other work.

## Planted bugs

| Bug | Why it shows | Counted |
|---|---|---|
| `head-start-costs-the-lead` | Every block is 0.28 s late | 15 of 15 blocks |
| `unchecked-datagram` | [Forgeries now overtake their originals](../bugs/S102-forgeries-seldom-came-first.md) | 215 bundles or more in six trials, and 2 before |
| `released-early` | A look at the ring must end within 4 ms. Each of six segments is a try. | 5 of 6 segments |
| `doubt-costs-decoding` | A look must be under 60 ms late, at one of three segments | 3 of 3 |
| `late-called-on-time` | A receiver must decode within 80 ms of waking, after one of three pauses | 3 of 3 |
| `closed-early` | Two blocks lie open to looks for 0.95 s each | 10 looks |
| `margin-stretched`, `cohort-played-again` | About half of 40 stops must cost nothing | 40 of 40, and 0 for the true product |
| `sent-before-commit` | The first plan is stored 1.6 s after it is sent, and is read 12 times a second. A slow start of the run takes from that. | 2 segments |
| `dead-collectors-prove-a-cut` | One block is dry for at most 0.35 s after the collectors return, where 1 s is allowed. The next is a race, and is not needed. | 2 or 3 blocks |
| `gone-although-heard` | Faults that last for whole segments, as in the rows below | 7 segments |
| `forgotten-plan` | | 6 |
| `acknowledged-before-sync` | | 3 losses of power |
| `brief-pause-excuses-slots`, `absent-from-silence`, `claim-from-silence` | | 3 each |
| `neighbour-proves-a-cut` | | 4 |
| `lost-reports-called-down`, `hanging-disk-believed` | | 7 each |
| `one-plan-at-a-time` | | 8 |
| `late-tower-never-skips` | | No return to the air, and 7 for the true product |
| `next-run-deletes-plans` | No clock is involved | 180 layers |

We only read the rest. They break every segment or every commit, follow from the seed, or have several faults to show them.

## Faults that must bite

Most schedules hold a fault for several segments beyond the lead. These are the ones that depend on speed or on a short time.

| Test | Margin |
|---|---|
| `overload`, and so `overload-called-absence` | The starved host missed 22,230 of about 30,000 outcomes. A machine or a decoder about four times as fast would miss none. |
| `starved_host` | All of seven segments were missed |
| `towers_pause_past_the_lead` | The pause may begin 0.3 s late |
| `cohorts_stopped` | All 40 stops found a receiver at work, and 8 are enough |
| `hosts_lost_for_good` | 4% of the present outcomes were in doubt, and `kept` allows 10% |
| M600 | Its layout is refused by constants, whatever the machine's speed |
| B24, B100 | 3.1 s where 2 are needed, and 3.1 s where 8 are allowed |

## Cases at full load

H2 once could not tell. Its phones were measured at 32 µs each, and in six of its 44 segments both hosts missed, in the worst as if a phone took 65 µs. Other tests ran on the other cores.
We lowered the advised crowd from 0.75 of the limit to 0.6, and **took that for enough**. But it bears a slowdown of 2.1, and that one was 2.0. So H2 and H3 now have the machine to themselves,
as H12 and C2 do. That adds about a minute to CI. We did not prove that other tests were the cause, and a neighbour on the same physical machine can still slow them.

## A crash that did not come back

The collector's tests once died in the C library with `lost-reports-called-down` linked in. One of their files did not compile at that commit, so the program was probably linked
from a stale object and new libraries. The same patched test ran 150 times at d69b66c4, and never crashed.

## What is left

A stall of the machine still fails a case that demands a kept promise. Running it again would hide races, and a skip would pass a test that could not tell.
None of 49 saved trials had a stall. H14, with a limit of 40 ms, is among the most exposed.
