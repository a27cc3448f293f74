# Q974: An exported figure does not name its only series

Status: fixed
Found by: an independent tester, a model.

- Showed: With two of three series hidden, the saved SVG had no legend, and its caption listed all three.
- Cause: A plot of one series has no legend, and a saved figure drops the hidden ones first.
- Fix: It has one whenever another series is hidden.
- Test: `test_a_hidden_setting_leaves_all_plots_and_a_figure_names_the_one_that_is_left` in `tests/cli/test_sweep_page.py`.
