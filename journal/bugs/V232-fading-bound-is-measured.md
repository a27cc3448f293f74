# V232: Under true fading, a layer that often fails does so oftener than its bound

Status: open
Found by: a model's [audit](../doppler-echoes.md#even-fades) of the fixes of KA4 and V112.

- Shows: 84% of the blocks fail for a bound of 75%, and 30% for 29%. At 5% and 0.5%, none of the audit's cases passed its bound by more than chance.
- Cause: the chain's counts vary more than true ones. That is the safe side for rare failures, and the other side for frequent ones.
  The excess is matched to true fading by its variance and by the lengths of fades. It is a proof only where no packet is spare.
- Fix (not built): certify on samples of a true field. To tell 0.5% within a sixth takes about 100,000 paths for each layer of each size, in each of
  about 100 certificates. Chains of more states and stages [were tried](../sinr.md), and were no safer.
- Test: case V232.
