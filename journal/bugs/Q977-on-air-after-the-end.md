# Q977: The live page says "on air" after the end

Status: fixed
Found by: an independent tester, a model.

- Showed: While a run waited for a dead host's report, its page said "on air" and "Now standing in" for over 20 s.
- Cause: The page knew only a run in progress and a verdict.
- Fix: Once all segments are in, it says "awaiting reports", and names the hosts that are silent or were stood in for.
- Test: `test_the_live_page_says_what_it_waits_for_after_the_last_segment` in `tests/cli/test_report_page.py`.
