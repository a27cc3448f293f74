# Z2508: Two pieces of advice cannot be followed

Status: fixed
Found by: two models' tests of 4a7bba9e.

| Fault | Fix | Test in `tests/cli` |
|---|---|---|
| On a carrier of 100 slots, `plan` said "For that plan, add --set budget=192", which is refused. The fix of [Y18](Y18-modes-for-the-smallest-budget.md) brought it. | It offers no budget beyond the carrier. | `test_no_budget_beyond_the_carrier_is_offered` |
| The page's notes still said `layercast report DIR`, after [Z800](Z800-lesser-faults-of-the-pages.md). | They name the run's directory. | `test_a_command_in_a_note_names_the_runs_directory` |
