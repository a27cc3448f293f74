# N309: A trace is refused on a carrier of several MCS although `coding.mode` fixes the one

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: `mcs = [4, 9, 20]` with `coding.mode = "mcs-4"` was refused. e09af1e2 gave the right 2.28 MHz.
- Cause: The fix of [Z2900](Z2900-one-trace-taken-for-every-mcs.md) refused it on purpose, since rivals and advice try the other modes too, and would take the trace for those.
- Fix: If `coding.mode` names only one of the modes without losses of their own, the trace is of that. The group loses everything in the others, so nothing can be offered in them.
- Cost: The stored run has a `mode_loss` of 1 that the user did not write. Whoever changes `coding.mode` thereby says that the trace is of the new one, as with `carrier.mcs`.
- Test: `PacketShapes.ATraceIsNotTakenForEveryMcs`, which had demanded the refusal.
