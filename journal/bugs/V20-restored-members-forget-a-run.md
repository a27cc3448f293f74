# V20: After the members are restored, the latest run cannot be fetched

Status: open
Found by: an independent tester, who is a model. Its test is case V20 of `tests/cases`.

- Harm: acknowledged reports are out of reach without the run's own directory, and never expire. Promises: B10, D10, D33, D146.
- Steps: run A, and back up the three members. Run B, and lose its operator. Restore the members.
- Figures: `--list` lacks B, and `--run B` finds no such run. A plain fetch exits 0 with A's `kept`. It names A, and gives no warning.
- Cause: `runs_to_fetch` and `begin_copy` know only the store's runs. The towers never give B's settings back, and nobody asks the collectors.
- Fix (not tried): keep the signed settings with the reports, which also covers runs before the latest.
