# Q911: ladder ignores coding.packets

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: with 70 packets of one's own in a budget of 200, `ladder` gave 1,048 kbit/s, at which no phone got a picture.
- Cause: it cleared `coding.packets`, and did not say so.
- Fix: it keeps them, so each step of its search asks what `plan` would.
- Test: case Q911.
