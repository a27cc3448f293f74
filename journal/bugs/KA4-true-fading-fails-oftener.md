# KA4: Certified plans fail more often under true fading

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: under Rayleigh fading, up to 0.72% of blocks fail where 0.5% was certified, and 0.035% for 0.02%. No rehearsal can show it. It breaks
  the promise once `plan_for` is near `promise`.
- Sources: journal/decisions/sinr.md; journal/decisions/doppler-echoes.md.
- Tried: a slower chain for all, which cost too much. The excess is applied only with a line of sight.
- Cause: the power's correlation is the square of J0, which has an echo every half period. The chain has forgotten by then.
- Fix: the [excess](../decisions/doppler-echoes.md) also matches that correlation, at the most that any threshold keeps of it.
- Measured: a model of the rule outside the product, against 100,000 exact Gaussian paths in each of 1,008 cases: 4 to 40 even packets, 0.02 to 4 periods
  apart, at margins of -3 to 25 dB. Where 0.5% is allowed, the worst true failure fell from 0.67% to 0.43%. That is no proof: see [V232](V232-fading-bound-is-measured.md).
- Cost: sparse layers of those cases carry 1.6% fewer source packets on average, and 29% at worst. Dense ones are unchanged.
- Test: `EchoExcess.CoversTrueRayleighFading` and `DopplerEcho.SlowsSparsePacketsUnderRayleighFading`.
