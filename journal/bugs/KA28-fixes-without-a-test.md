# KA28: Some fixes have no test that fails without them

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Fixes with no test that fails without them: S552, B204, B63, and parts of J202 and J203. Open bugs in real time may pass their cases,
  and S553's shows only the repeats in offers.
- Sources: Those pages; tests/cases/marks.py.
- Tried: Nothing.
- Fix (not tried): Fake nodes that answer late on the test clock. A test that counts writers as a run grows.
