# Z2504: A row of no bytes counts as an arrival

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: A logger wrote `0` under `bytes` for 751 packets, and no row for 797. Only the second were lost.
- Cause: An odd length marked nothing unless it had more rows than were missing.
- Fix: A length of 0 or less is doubted as other marks are, and refused with `where`.
- Cost: A short packet is still an arrival, since video has those.
- Test: Case Z2504.
