# N308: One `mode_trace` or `mode_loss` lets a trace stand for an MCS that nobody measured

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: With `mcs = [4, 9, 20]`, a `trace` of MCS 4 and a `mode_trace` of MCS 9, `plan` quoted 0.38 MHz in MCS 20. The measured modes need 1.46.
- Cause: The check of [Z2900](Z2900-one-trace-taken-for-every-mcs.md) ended at the sight of either key. So did the note on a plain `loss`.
- Fix: Both count the modes that have neither a `mode_trace` nor a `mode_loss`. A trace may stand for one of them. The refusal's example now names the last of them, which is seldom the one that was recorded.
- Not chosen: Refusing a plain `loss` too, for the reason in [Q901](Q901-measured-venue-at-the-fastest-mcs.md).
- Cost: A scenario that wants one trace for several modes must give each a `mode_loss`, if only of 0.
- Test: `PacketShapes.ATraceStandsForOnlyOneOfTheModesThatHaveNoLossesOfTheirOwn`.
