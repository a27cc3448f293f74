# Q906: An LTE carrier that is written with share is never offered more subframes

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: with `share = 0.1` only a wider band was offered, although `share = 0.2` fits.
- Cause: the offer tried `subframes`, which conflicts with `share`, and took that refusal for a limit.
- Fix: it varies the key that the scenario has.
- Test: case Q906.
