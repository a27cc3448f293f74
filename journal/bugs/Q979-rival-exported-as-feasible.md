# Q979: A rival that breaks the promise is exported as feasible

Status: fixed
Found by: an independent tester, a model.

- Showed: `independent-loss` was feasible in a saved CSV, with its worst phone at 98.43% against a promise of 99%.
- Cause: The column followed the budget that this rival believes it needs.
- Fix: It is crossed out, and not feasible, if its worst phone is below the promise. Where only groups are promised a share, it must be below the layered plan's worst phone too.
- Test: `test_a_rival_that_breaks_the_promise_is_not_feasible` in `tests/cli/test_sweep_page.py`.
