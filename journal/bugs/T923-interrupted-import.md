# T923: An interrupted `import` leaves a draft

Status: fixed
Found by: an independent tester, a model.

## How it showed

After Ctrl-C, `scenario.toml` had a budget of 1000 for 371, and a second import was refused.

## Cause

The first guess was written under the final name.

## Fix

All is written in `.unfinished-import`, and moved out at the end, the scenario last. The next import clears that folder. It also takes back what a kill between the three moves left.
On SIGINT, SIGTERM and SIGHUP, `import` and `watch` remove their work folders before they end.

## Cost

None. SIGKILL leaves the work folder, as it must.

## Test

`tests/cli/test_import.py`, `test_an_interrupted_import_leaves_no_draft`, `test_a_signal_leaves_no_work_folder` and
`test_an_import_takes_over_from_one_killed_between_its_moves`.
