# Q981: The report lacks the share that makes a verdict need its excuse

Status: fixed
Found by: an independent tester, a model.

- Showed: A run was kept only without its absent outcomes. The terminal gave 91.08% with them, and the page did not.
- Cause: The page never read `share_of_scheduled`.
- Fix: Its header says that the promise would not hold with them counted as misses, and gives the lowest such share.
- Test: `test_a_rehearsal_says_how_far_it_rests_on_absences` in `tests/cli/test_report_page.py`.
