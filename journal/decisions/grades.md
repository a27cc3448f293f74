# A grade for each layer, from the tables

[Dealt rows](dealt-rows.md) can be as light as a plan can afford. This page is about who decides that. It replaces the two grades of [planning by the law](planning-by-the-law.md).

## Why the planner kept dense and sturdy layers

The search gives each promised layer the fewest packets that pass with dense rows, and the rest go to the top layer. What a promise has left is then the luck of rounding: from nothing up to one packet's worth, which is 12 to 40% of its failure.

| Layer at e09af1e2 | What it had left | Why it was slow |
|---|---|---|
| Kestrel Arena's base, 38 in 169 | Next to nothing | Even the sturdy grade needed one more packet. That is worth 0.3% of the bitrate, and a code could cost 0.21%. So it stayed dense. |
| The tight cell's third, 125 in 180 | About 1% | The usual law adds several times that, and a packet is worth 0.55%. So it was sturdy, with w = 30 for 22. |
| Every layer with slots to spare | Orders of magnitude | There was no grade lighter than the usual one. |

The last row mattered most. In real video most segments have far more slots than they need.

## The choice

A grade is a limit on the law's waste: 46 of them, from 0.002 to 268, each 1.3 times the last. A layer gets the least w that keeps it.

The law is the tail of the packets that a phone needs beyond K, and the tables hold every K for one N. So they tell what a grade adds to each promise's failure and to the missed bitrate, with no sampling. The planner
raises one layer's grade at a time, where that saves most terms for the room that it takes. One certificate then judges the result, as it judged the usual grade before.

| Room | How much | Why |
|---|---|---|
| A promise | What its certificate leaves, but at most half its failure and a fiftieth of its limit | A segment with room should not come to fail as often as the peak |
| The bitrate | 0.41% by the tables, and 0.46% as measured, against dense rows | That was for a limit of 0.5%, which [weakened a promise](../checks/loosened-tests.md). The limit is 0.25% again, so both are halved, and the figures on this page are the old ones. Both figures go by the law, which overstates the cost. |

If that fails, the planner gets a certificate for the sturdiest grade, for which it may move packets, and tries again from there with ever less of the room. Each cover has grades of its own. A smaller segment
takes the lightest rows that waste no more than its cover's, so the cover's certificate holds for it. A run that sheds peaks has one grade for each layer.

The smallest budget is still searched with dense rows, so no code can raise it.

| Option | Verdict |
|---|---|
| Find each layer's grade by certificates | Not built. Bisection would take about 20 certificates for each of 64 covers. |
| Always the usual grade, and pay in slots | The prototype. It raised two budgets, and cost the tight cell 1.13% of its bitrate. |
| Evaluate the bound for each layer as it is planned | No rule would be needed. But it takes 1 to 100 ms for a usual layer and seconds for the largest, and a match has 12,000. |
| Buy a lower layer one more packet, so that it can be lighter | By our count that saves 84 terms in Kestrel Arena's third layer, and the same bitrate saves 280 in the top one. So packets move only to escape dense rows. |
| A sturdiest grade of 0.008 | The tight cell's third layer failed its certificate, and fell back on dense rows. |
| The same 0.002 for every layer | A layer of 38 in 78 has no room for its dense rows, and five examples lost a small layer to dense ones. Such a layer now starts at the least waste that it can have. |

## Plans

At 0.5% above the smallest budget, against e09af1e2. For real video the weights are the neediest segment's, and then those of a usual one.

| Work | Slots | w before | w now | Bitrate |
|---|---|---|---|---|
| Kestrel Arena | 970 | dense, 9, 14, 28 | 5, 7, 11, 21 | -0.34% |
| Tight cell | 720 | 11, 16, 30, 38 | 8, 11, 26, 27 | -0.27% |
| Measured venue | 338 | 13, 13 | 9, 9 | -0.01% |
| Capped ladder | 1,125 | 6, 9, 14, 30 | 4, 6, 10, 22, and about 4, 5, 8, 9 | -0.22% |
| Football | 1,946 | 6, 9, 14, 30 | 4, 6, 10, 23, and 3 to 5 | -0.03% |

We planned 16 scenarios at their own budgets, and those without a carrier also at the smallest and 0.5% above it. No smallest budget moved. The bitrate fell most,
by 0.36%, in the tight cell at 800 slots. Planning took as long as before, or up to a second more where there is a second round.

Some plans became slower:

- **The tight cell at 720 slots, without GFNI,** until [it was mended](#mending-the-tight-cell). Its third layer's promise is at 0.4967% of an allowed 0.5%, so it got the sturdiest grade: w = 24 and P = 30, where version 4's had 30 and 20. That leaves 25 XOR rows of 55,
  and dense products are 38% of a phone's time. We had priced grades by w alone, and in such a layer P matters more.
- Football's peak at exactly its smallest budget has w = 8, 11, 18, 43 for 6, 12, 14, 30.
- Two layers of 44 in 57 in `raceway` are dense where they had w = 22, and so is one small layer of `three-cameras`. The rule asks for more dense rows than version 4's where repair packets are few.

## Phones

Microseconds for a phone and segment on a quiet Zen 3, which has no GFNI. The second row has [the new solver and hash](phone-cycles.md) too, so it is not this change alone.

| Commit | Kestrel Arena | Tight cell | Venue | Capped ladder | Football | Mean |
|---|---|---|---|---|---|---|
| 491e7f72 | 32.7 | 34.1 | 5.8 | 26.5 | 23.2 | 20.8 |
| With dealt rows | 23.2 | **39.8** | 5.3 | 20.7 | 20.1 | 18.3 |

## Mending the tight cell

Those times are of 93c134fa, whose law had no `tail`. A low waste then held for every number of spare packets, and from 12 on only dense rows can bring that about. These are the tight cell's phones at 720 slots with AVX2
on a busy Zen 5. Rivals shared one core, so compare within a column.

| Change | w | First try | Second | Third |
|---|---|---|---|---|
| Version 4's rows, before the new solver | 11, 16, 30, 38 | 33.1 | 35.9 | 56.2 |
| The same with the new solver | | 31.0 | 34.1 | 54.7 |
| 93c134fa | 8, 11, 24, 28 | 39.3 | 41.5 | 65.8 |
| Grades that count dense products too, alone | The same | 39.5 | | |
| With 15% fewer dense rows at these rates | 8, 11, 24, 28 | 34.9 | | |
| With the law's `tail` instead | 8, 18, 26, 28 | | 38.0 | |
| **And a second round of grades, by the certificate's findings** | 8, 11, 26, 27 | | | 56.4 |

- Fewer dense rows under the same law broke it: the bound was 1.9 times the law for 282 in 351, with 21 packets to spare.
- The tail makes the sturdiest grade dearer. It adds 0.59% to the third layer's failure, where it added 0.25%, and 0.66% is left.
- So this plan is level with 0.7.0's without GFNI, and about 3% slower than version 4's rows on the same solver. With GFNI the second try took 21.2, for 21.9 with those rows and 25.2 before the new solver.
  Its lighter rows save about as much as its 3 or 4 more dense rows in each layer cost. The bound would allow the top layer 9 where the rule gives 13. A rule that fits the bound more closely is the next gain.
