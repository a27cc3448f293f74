# Y19: A standard carrier's default overhead leaves out RLC and MAC

Status: fixed
Found by: an independent tester, who is a model. Its test is `CarrierKeys.AStandardGivesTheBudgetTheAirAndTheModes`.

- Harm: a cost in MHz that is too low, and packets that do not fit their transport block.
- Steps: `examples/lte-stadium.toml` without its line `overhead_bytes = 96`.
- Figures: 251 slots for 253. A payload at MCS 4 had 297 bytes for 293.
- Cause: one default of 92 bytes served every radio, and the manual told users to add the rest.
- Fix: LTE broadcast adds 4 bytes by default. They are an RLC header of one byte and a MAC subheader of up to three, from memory of
  TS 36.322 and 36.321. A value that the user gives still counts everything, and a stored run holds its own payloads.
- Left: the scheduling information and the control channel of a broadcast area take a few bytes in some subframes, and are not counted.
