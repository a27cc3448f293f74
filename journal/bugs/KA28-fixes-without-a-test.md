# KA28: Some fixes have no test that fails without them

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Fixes with no test that fails without them: B204, B63, and parts of J202 and J203. Open bugs in real time may pass their cases.
- Sources: Those pages; tests/cases/marks.py.
- Tried: S552 and S553 now have theirs.
- Fix (not tried): Fake nodes that answer late on the test clock. A test that counts writers as a run grows.
