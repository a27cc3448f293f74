# Q975: A sweep says "Budget too small" where the packets are too few

Status: fixed
Found by: an independent tester, a model.

- Showed: Points with `coding.packets` were crossed out as "Budget too small" at four times their smallest budget.
- Cause: The page had one name for every point that was not feasible.
- Fix: Where the budget is at least the smallest, the cross, the tooltip, the table and the header say that the packets are too few.
- Test: `test_too_few_packets_are_not_called_too_small_a_budget` in `tests/cli/test_sweep_page.py`.
