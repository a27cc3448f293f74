# Q903: The offer of more slots makes the MHz a third too low

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: 150 slots were 1.5 MHz before the offer `carrier.slots_per_s = 150` was applied, and 1 MHz after it.
- Cause: the offer left `carrier.mhz`, which is what all those slots take.
- Fix: it scales both.
- Test: case Q903.
