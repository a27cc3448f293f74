# Q982: A series cannot be hidden with the keyboard

Status: fixed
Found by: an independent tester, a model.

- Showed: Tab passed over a plot's legend.
- Cause: Its names heard only the pointer.
- Fix: They are buttons that take Enter and Space, say whether they are pressed, and keep the focus when the page is drawn anew.
- Test: `test_a_name_hides_just_its_own_series_by_pointer_or_by_key` in `tests/cli/test_sweep_page.py`.
