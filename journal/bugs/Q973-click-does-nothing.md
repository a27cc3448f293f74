# Q973: A click on a series does nothing in the plots of groups

Status: fixed
Found by: an independent tester, a model.

- Showed: With one group, a click on a name hid nothing. With several, it hid that group at all settings.
- Cause: A series was hidden by its group's name alone.
- Fix: A click hides the series that it names. A setting that is hidden in a plot of the whole cell is hidden in all plots.
- Cost: Hiding a rival at three settings takes three clicks.
- Test: `test_a_name_hides_just_its_own_series_by_pointer_or_by_key` in `tests/cli/test_sweep_page.py`, and the test after it.
