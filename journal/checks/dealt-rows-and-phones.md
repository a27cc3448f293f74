# Dealt rows and the faster phone, checked from outside

The checker is a model, and wrote none of this code. It read [the proof](../decisions/dealt-rows.md), the phone's changes from `f5ede2a8` to `ee2750b3`, and some changed tests.

| Question | Answer |
|---|---|
| Is the bound sound? | Yes, as far as reading and a rank of its own can tell. |
| Is the law proved for every layer that the planner can choose? | **No, it is sampled.** The first rule was above its law in layers that the planner could choose. That was mended before `93c134fa`. |
| Does each phone still do its own work? | Yes. |
| Did the program break? | No. |
| Are the changed tests as strict? | The checkers are. One plant is easier to catch, and the whole match no longer shows that its cut struck. |

## The proof

| Part | What was looked for | Found |
|---|---|---|
| Steps 1 to 4 | A wrong count or inequality | None |
| Step 5 | Whether the price can rise beyond n = h + 1 | It cannot: phi is 1 there, and B rises. |
| What the evaluator leaves out | Step 4 subtracts 2^n0, so leaving events out could lower it | By at most 2e-14 of that term, which the 1e-8 covers |
| The dealing | Bias, decks that depend on each other, dense factors that are never 0 | None. A row depends only on its number, so a receiver of some rows deals the same. |
| The decoder | A limit on the rows that it tries | 64 dense rows more than it lacks, which adds 256^-64. The library tries again whenever the rank may be full. |
| A uniformly random set is heard | Anything that treats a packet by its kind | A layer has one mode and one size of packet, and the shuffle is seeded by segment and layer. Plans get the code in `allocate` alone, which keeps a layer with early packets dense. |
| A smaller segment under its cover's certificate | A higher law | It has more to spare and no more waste, or else dense rows. |

An elimination of the checker's own took 200,000 draws of each of 8 layers, from 38 in 169 to 250 in 329. It ran on the rows that go on air, and again on rows dealt from the page with another generator. The two agreed, and neither
was above the bound at any x by more than 0.7 standard errors. With no packet to spare the bound is nearly exact for sturdy codes: 0.0072 was seen for 0.0073. With five to spare it is 12 times too high or more.

## The rule

The search climbs in K, N and w on the bound over the law, each less the dense rows' 256^-x / 255. With that term left in, every climb ended on a plain at 0.887, where x is 0 and there is next to no waste.

| Rule | Where | Layers | Peak |
|---|---|---|---|
| The first | Any rate | 12,000 | 0.913, at 76 in 261 with w = 4 |
| The first | Corners: w = K / 2, w = 3, N = 16 K, the least N for a w | 6,700 | **1.030**, at 8,108 in 8,175 with w = 4,054 |
| The first | Few repair packets | 80,000 | **1.224**, at 9,826 in 9,876 with w = 2,217. The least K above 1 was 536. |
| `93c134fa` | Few repair packets | 252,000 | 0.919, at 208 in 234 with w = 40 |
| `93c134fa` | Much waste, or many packets to spare | 68,000 | 0.934, at 1,061 in 1,211 with w = 32 and x = 64 |
| `008dd36b`, with a higher tail for sturdy codes | Waste below 0.06 | 102,000 | 0.879, at 149 in 174 with w = 34 |

The checker's first report called the rule sound, on the first row alone. That was wrong. The corners showed the fault, where x is near P and next to all dense rows are heard. The bound is loose there, so phones would
probably have kept the law. But nothing proved it.

The last peak of `93c134fa` is a narrow ridge, where X (w - 1) is just over 4 K. Random layers reached only 0.48 of it. There are over a thousand million pairs of K and N, so **another such ridge may have been missed**.
The search is thinnest where K is over 1,500 and N over 2 K, since a layer there takes seconds. To close this, the planner would have to evaluate the bound for each code that it sends.

## The phone

| Rule | Why it holds |
|---|---|
| No shared system or sum | Each phone writes a program of its own. The next phone's first sums run inside this one's hash, but into other scratch strips, which this one never reads. |
| No shared byte | A flipped packet gets a strip of its own, which only that phone's program names. |
| Every byte is hashed | The fused loop takes every packet, whatever the number of sums. Where a line holds only empty shares of the trailer (`373d6c91`), the phone reads each share, and adds a constant of the key if all are zero. Otherwise it hashes the line. |
| The checksum's bound | The value is the same function of the bytes. Blanks are taken out by two products, where they were overwritten. |
| Its deadline | It is asked after the whole batch has been verified. |

## The program

| Trial | Result |
|---|---|
| 219 random scenarios on `gfni`, `avx2` and `portable`: packets of 1 to 1,399 bytes, layers of 0 to 4,000 packets, streams, renditions, `variation`, `chunk_ms`, `corrupt` up to 0.03. 169 ran on builds with dealt rows. | The same export on each. No phone failed without `corrupt`. In one more, with `chunk_ms` and a layer of 4,000, `portable` ran out of its 100 s on a loaded machine. |
| `explain`, for two phones of each layer and cause in those | It agreed with the stored outcome. |
| 7 scenarios of 2,500 segments, two slots above the smallest budget: bursts, `variation`, shed peaks, `chunk_ms` and modes | Each of 14 groups was at or above its bound, by 0.0 to 9.0 binomial standard errors, and so again with the law of `008dd36b`. The plan with `chunk_ms` had no early packets. |
| The LTE stadium, with packets of three slots | 0.99984, for a predicted 0.99985 |
| 8 runs stored by `491e7f72`, half with `corrupt` | The same export. 56 replays had the same figures and bytes. |

The builds were from just before `93c134fa`, but for 30 scenarios and the stadium, which had the law of `008dd36b`. `send` and the library were only read. No clock was run, and nothing on aarch64.

## Changed tests

All are judged by reading. The three patches still apply.

| Test | Commit | Judgement |
|---|---|---|
| `report-counted-twice`, `guest-counted-beside-its-home` | `2992f5d6` | As strict. They plant the same faults in the moved code. |
| `late-cohort-called-unplayed` | `f9df4fef` | The schedule's demand is unchanged, but the plant is easier to catch: it is now always there. The old one was often no bug at all, so this is right. |
| `bench/live_trial.py` leaves out its last segment | `8e3820a3` | As strict in segments and foreign frames. The 100 pictures and frames of sound may now include that segment's, which is slightly weaker. |
| The gatherer's two tests of waiting | `8c67bb1c` | Stricter: a silent encoder is given up within 300 ms, for 500 and 2,000. No test bounds the wait for a lowest rendition that gives bytes but no whole GOP. |
| The match | `7d1ee522` | The sizes without stand-ins are as strict. `whole` is stricter in that it may need no excuse, and no phone may be out for long. It is weaker in that nothing shows that the cut struck: it demanded phones `cut_off`, and now only notes `stood_in`. `hosts_gone` still shows the losses. |
