# Q907: `explain` does not say that a phone is outside coverage

Status: fixed
Found by: an independent tester, a model.

- Showed: A phone missed "its target" beside a verdict with no miss.
- Cause: `explain` never mentioned coverage.
- Fix: It says so under its first line.
- Test: `test_it_says_that_a_phone_is_outside_coverage` in `tests/cli/test_explain.py`.
