# V232: Under true fading, a layer that often fails does so oftener than its bound

Status: fixed
Found by: a model's [audit](../decisions/doppler-echoes.md#even-fades) of the fixes of KA4 and V112.

- Shows: 84% of the blocks fail for a bound of 75%, and 30% for 29%. At 5% and 0.5%, none of the audit's cases passed its bound by more than chance.
- Cause: the chain's counts vary more than true ones. That is the safe side for rare failures, and the other side for frequent ones.
  The excess is matched to true fading by its variance and by the lengths of fades. It is a proof only where no packet is spare.
- Not built at first: certify on samples of a true field. To tell 0.5% within a sixth takes about 100,000 paths for each layer of each size, in each of
  about 100 certificates. Chains of more states and stages [were tried](../decisions/sinr.md), and were no safer.
- Fix: [true fading](../decisions/true-fading.md) replaced the chain. The bound is now 85.2%, where 84.1% fail.
- Test: case V232.

## An attempt that failed

[This patch](../patches/doppler-echoes-faster-chain.patch) also adds what a layer fails oftener under a chain that is four times as fast, and whose counts vary less.
Case V232 then passes, with a bound of 88.6% where 83.7% fail.

It was held against 20,000 sums of 48 scattered waves in each of 40 cases: 12 or 40 even packets in 2 s, 0.5 to 6 Hz, k of 0, 4 or 20, and a margin of -0.5 or 2 dB.
A case counts below if true fading passes the bound by 1.1 points, which is three standard errors.

| True failure | Cases | Over the bound | With the patch |
|---|---|---|---|
| 21% to 36% | 20 | 0 | 0 |
| 70% to 86% | 20 | 12, by up to 11 points | 2, by up to 4 points |

It was left out for three reasons:

- It is still no bound. Both cases that remain have 40 packets at 6 Hz with k = 4, and a chain 16 times as fast gives them the same figures.
  A likely cause is that a line of sight makes some packets' losses correlate negatively, which no speed of the chain does.
- Under a drift of 3 dB, two of four smallest budgets rose, from 41 to 42 slots and from 37 to 38. Three without drift stayed.
- Every fading layer then needs two more exact counts for each level. The advice of [V268](V268-even-fades-slow-a-refusal.md) was stopped after 38 s of CPU, where it takes 1.6 s.
