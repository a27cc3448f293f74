# Q510: On Wi-Fi, 400 slots are enough and 900 are not

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: for seats from 5 dB, `budget = 900` gave "No budget is enough".
- Cause: each rate with fewer slots than the budget was dropped, which left those that the seats cannot hear.
- Fix: such a rate stays, with all the slots that it has. It is taken only if no rate with room for the budget fits, and a note then says so.
  Refusing the budget instead would have broken the promise that a larger one is accepted.
- Test: case Q510.
