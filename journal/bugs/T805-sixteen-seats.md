# T805: Where sizes vary, the SINR headroom rests on 16 seats

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With 0.9% of weak seats it was 10.3 dB, where constant sizes give 4.5.
- Cause: The sample took the middles of 16 stretches of seats.
- Fix: [The evaluator](../decisions/one-share.md) begins with the worst seat and halves the stretches in doubt, as for constant sizes.
- Test: case T805.
- Cost: Planning time, as that page records.
