# A sparse code whose odds depend only on a count

This is the code of coding version 4. [Version 5 deals its rows](dealt-rows.md), and its evaluator replaced the one named here. The times here are a prototype's, and [its decoder](shuffled-decoder.md) has a page of its own.

## The problem

No count foretells whether XOR rows decode, so the planner samples decoders. Since its certificates became sound, that is too dear on traces, on real video and near the
smallest budget, and it sends dense rows there. Without GFNI a football phone went from 25 µs a segment at 611951c to 363 at 5ec6ec6.

## Options

Both candidates have P dense GF(256) rows, and otherwise independent XORs of w sources. With x = heard - K and y = min(x, 64), both keep one law on any channel:

    failure <= min(1, 256^-y / 255 + (K / 1600) * 0.75^y / (y + 2))

*Shuffled* sends all N packets in a uniformly random order, so the slots that a phone loses say nothing of the packets. *Tagged* keeps the sources' order, and mixes
four dense packets into each XOR row.

Microseconds to decode and hash, with GFNI / AVX2, at 0.5% above the smallest budget. The machine was loaded, so compare within a row. The prototypes leave out the channel, 0.3 to 1.7 µs.

| Crowd | 5ec6ec6 | The prototype's decoder on 0.4.0's unsound rules | Tagged | Shuffled |
|---|---|---|---|---|
| Kestrel Arena | 46 / 80 | 18.7 / 22.2 | 25.0 / 30.7 | 21.6 / 25.8 |
| Tight cell | 32 / 42 | 20.6 / 24.7 | 25.1 / 34.0 | 22.1 / 28.4 |
| Venue | 15 / 31 | 3.9 / 4.6 | 4.8 / 5.6 | 4.3 / 5.2 |
| Football | 171 / 549 | 29.0 / 36.5 | 31.3 / 40.4 | Not tuned |

The law cost 0 to 3 slots more than dense rows in six scenarios, by [the patched planner](../patches/shuffled-code-planner-law.patch). With 400 in place of 1,600 it cost 1 to 6.

| Rival | Why it lost |
|---|---|
| Tagged | 7 to 16% slower. It would win if early decoding had to stay: at 90% of the slots it has 69% of Kestrel's bytes ready, and shuffled has none. |
| Dense rows that are never sent, as in RaptorQ | 38% more counted work |
| Dense GF(2) with four Russians | 3,113 terms for 1,102, and 1,042 slots for 1,022 |
| A checksum other than XXH3 in strips | For 500 kB it takes 8.4 µs. CRC64 took 11.6, wyhash 29 and HighwayHash 54. |

We chose shuffled, together with [cohorts](cohorts.md), which make early decoding needless.

## The proof

Fix the slots that a phone hears, K + x of N. After the shuffle they hold a uniformly random set of the packets. With R = N - K, it lost e sources and heard h dense rows with chance

    Pr(e, h) = C(K, e) C(P, h) C(R - P, e + x - h) / C(N, K + x)

Its first e - h XOR rows leave a nullity of h + d on the e unknowns. A row has an even overlap with a given set of a sources with chance b(a) / 2. Counting null vectors gives M = E[2^d] - 1:

    b(a)    = 2 sum over even i of C(a, i) C(K - a, w - i) / C(K, w)
    M(e, h) = 2^-e sum over a of C(e, a) b(a)^(e - h) - 1

At nullity s a further row is useless only if it is orthogonal to the null space. Its entries off s pivots then fix it, and they weigh from w - s to w. So that has a chance of at most q(s). V_x(s) bounds
the failure from nullity s, with x more XOR rows and then the h dense ones:

    q(s)   = min(1, sum for i from w - s to w of C(K - s, i) / C(K, w))
    V_0(s) = 0 if s = 0;  256^(s - h) / 255 if s <= h;  else 1
    V_x(s) = q(s) V_(x-1)(s) + (1 - q(s)) V_(x-1)(s - 1)

With g(x) the largest (V_x(h + j) - V_x(h)) / (2^j - 1), V_x(h + d) is at most V_x(h) + g(x) (2^d - 1). So

    failure <= sum over e > 0 and h of Pr(e, h) * (V_(e+x-h)(e) if h > e, else min(1, V_x(h) + M(e, h) g(x)))

Another packet cannot lower the rank, so the bound at x = 64 holds beyond it. `tests/core/coding/shuffled_bound.cpp` evaluates this, and the rule below keeps it under the law.

## What an independent check of the proof found

Its own encoder and elimination reached at most 0.88 of the law in 20 million trials, from K = 1 to 10,000. No trial needed over 14 spare packets, so the far tail rests on the proof.

| Wrong guess | What is true |
|---|---|
| The formula holds for any x | Only with x held at 64. At 555 in 1,110 slots it is false by x = 144. |
| A small layer can be padded to a larger one's rule | Padding is always heard. 100 sources in a code for 250 fail 42% of the time at x = 0, against 8%. |
| One pair of w and P serves any N | The pair for 250 in 342 fails 70% of the time in 290. |
| The planner may condition on the sources lost | The law is a mean over the shuffle. |
| 112 inactivations are enough | 1,250 sources at 30% loss took up to 141. The solver must succeed whenever the rank is full. |
| The chance that phones fail together bounds the risk | Where one class can sink a run, failing apart is worse. A stop-loss bound holds, and asks 354 slots for 337 over 30 segments. |

Phones that lose different packets hardly fail together: over 1,000 shared draws, failures had a mean of 5.7 and a variance of 7.9. Near zero loss the tail costs 256 slots for 250, so dense rows stay there.

This rule, in unsigned 64-bit integers, kept the bound within 0.82 of the law at 150,675 points. `rule_survey --step 0.1`, with the tests' evaluator, gives 0.80 at 10,339. Those are grids, and no proof for every pair.

    z = ((8000 + K) << 20) * (N - K) / N;  w = 0
    while (w < 5 || (z > 1 << 20 && w < K / 2)) { z = z * K / N; w++; }
    P = 7 * N / (10 * w) + N * (2 * K + 700) / (K * (K + 50)) + 1
    dense if K < 16 or P >= N - K

A plan is valid only if its w and P are the rule's for its own K and N. So the second and third traps cannot reach the air, and another rule needs another coding version.

## The roofline of a mean Kestrel phone

| Work | Thousand cycles, GFNI / AVX2 |
|---|---|
| Hashing 449 packets | 21 / 25 |
| 1,102 XOR terms | 21 / 22 |
| 212 multiply-adds | 4 / 10 |
| The channel | 1.4 |
| All | 47 / 58 |
