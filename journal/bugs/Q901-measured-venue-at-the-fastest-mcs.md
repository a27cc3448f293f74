# Q901: The guide's recipe for a measured venue quotes a fifth of the true MHz

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

This is [Z2900](Z2900-one-trace-taken-for-every-mcs.md), found again, and 673c98f4 has its fix: one trace for several MCS or rates is refused, and the guide says to list only the one that was probed.
A `loss` or a chain is still taken to hold in every mode, with a note. Refusing those would also refuse the scenarios that compare carriers under one model.

Test: `PacketShapes.ATraceIsNotTakenForEveryMcs`.
