# Q508: if_named quotes fewer slots than the source packets take

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: 66 slots for TDL-C300 with two antennas, where the source packets take 90.
- Cause: every row was scaled by what the full search saved over the tables' estimate on the neediest profile. A row with no repair packets has nothing to save.
- Fix: the scaling is gone. Each row is the estimate of its own corrected tables, and at most the budget that serves all profiles.
- Not built: a certified plan for each row, which is eight more searches in every `plan`.
- Test: case Q508.
