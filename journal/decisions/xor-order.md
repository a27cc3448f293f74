# The order of XOR rows, and how the planner judges them

## The problem

With the XOR code as first defined (1c48369), the planner chose it freely where slots abound, but at
0.5% above the smallest budget it left most layers dense. That is slower than the groups it replaces.

The planner prices a code's *harm*: what it adds to the failures of an ideal code, as a share of the
bitrate, with a broken promise at its price. All layers together may have 212e-5. The cheapest
sensible codes for Kestrel Arena's four layers came to 299, 318, 124 and 293.

My first guess was too few dense rows. It was wrong: twice as many hardly moved the top layer,
and heavier rows made it worse. Dense rows cannot help where the rows heard are *dependent*, since a
phone with one packet to spare and two wasted rows is short whatever the other rows are.

## Options

Harm in 1e-5 at 0.5% above the smallest budget, by weight:dense rows. Each figure comes from a few
thousand decoded paths and is good to about a factor of two. The first rows were measured by
permuting a layer's slots in the planner alone.

| Order | Kestrel, layer 2, 9:49 | Layer 3, 10:19 | Layer 4, 17:10 | Tight cell, layer 4, 34:9 |
|---|---|---|---|---|
| Sources first, rounds one after another, dense rows anywhere | 507 | 442 | 455 | |
| Sources spread over all slots, rounds one after another | 136 | 89 | 111 | |
| Sources first, rounds take turns | 30 | 40 | 211 | 273 |
| ... and sources spread until a quarter of the rest is sent | 2 | 46 | 98 | |
| ... until half | 2 | 15 | 31 | |
| ... to the end | 1 | 3 | 4 | |
| **Half, and each round skips a row** | | 15 | 40 | 10 |

Three causes showed.

1. **Whole rounds.** Each round sums to the sum of all source packets, so every round that is heard
   whole after the first wastes a row. Between fades a phone hears long stretches whole. Heavier
   rows make rounds shorter, which is why they did harm. Taking the rounds in turn cures it under
   fades.
2. **Short rounds under independent loss.** The tight cell's top layer has rounds of 8 rows, and a
   phone that loses an eighth hears a third of them whole in any order. A round that never sends its
   first row sums to something else each time. Leaving out one source packet would not do: the sums
   must differ in a packet that this phone lost.
3. **Sources first.** A fade over a layer's second half leaves a phone with few unknowns and few rows,
   and most of those rows hold no unknown. The weight suits a phone that loses both kinds alike.

## The choice

Sources are spread until half of the other packets are sent. Spreading them to the end does less
harm and is about 5% cheaper by the cost model, but no phone could then finish a layer early.

## Judging

Decoding every sampled path costs 0.4 to 22 µs, against a few nanoseconds for a count. So 512 paths
first peel side by side in bit slices, which settles most. About 24 of the rest are decoded, drawn
towards those with few packets to spare and weighted back. The certificate does this for one batch in
six, since what the rows lose is a small part of the failure. Planning takes about as long as with
groups.

I first gave each layer a fixed part of the tolerance, by the square root of its dense time. The tight
cell's top layer then stayed dense, at 3,777 multiply-adds, while other layers left their parts
unused. One price for harm in all layers replaced that.

## Where losses are not random

- On a periodic trace, the audit found that the first version's bound was 99.86% and one phone got 97.75%. Offsets were ranked by their
  spare packets, but the rows' failure also depends on *which* packets an offset loses. Decoding 65,000
  offsets with hundreds of draws each is out of reach. Dense rows on every looped trace would be safe,
  but would make measured venues several times slower. So every offset must pass a rule of thumb that
  errs high, and the worst by that rule is then sampled with real rows. This is no proof.
- Phones whose losses alternate all lose one of two patterns, and all hear the same rows, so a bad
  draw takes half of them at once. Those channels keep dense rows. I first blamed XOR rows for a test
  that gave 98.4% there, but its plan was dense with no packet to spare. It fails so for 4 seeds in 10
  over 30 segments, and gives 99.66% over 3,000.

The run's `risk` is still that of the dense code. It leaves out such shared bad draws, which matter
the more, the more alike the phones' losses are.

## The whole deadline

A spread of 950 ms takes Kestrel Arena from 1,022 slots to 964, same-average from 800 to 789,
long-fades from 1,177 to 1,098, and the football match from 1,386 to 1,373. A scenario may set it. The
planner does not take it by itself, because it does not yet end top layers early, and without that
the late work of a large crowd has a fifth of the time.

## At the smallest budget

There a bound lies within 0.5% of its limit, so almost no harm fits. At exactly 1,022 slots all of
Kestrel Arena's layers fell back to dense rows, at 8,978 multiply-adds. The planner now gives up the
layers one by one from the base, and keeps XOR rows in the top one: 4,410. Two slots more give all four
layers XOR rows, at 892. I also shrank the tolerance after every attempt that lost too much bitrate. Where
the loss came from a packet that a promise had taken, that only punished the wrong thing twice, and left
two layers dense at 969 slots.
