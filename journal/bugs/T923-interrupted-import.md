# T923: An interrupted `import` leaves a draft

Status: fixed
Found by: an independent tester, a model.

## How it showed

After Ctrl-C, `scenario.toml` had a budget of 1000 for 371, and a second import was refused.

## Cause

The first guess was written under the final name.

## Fix

All is written in `.unfinished-import`, and moved out at the end, the scenario last. The next import clears that folder. A kill between the three moves leaves finished files and no scenario.

## Cost

A killed `import` or `watch` still leaves its work folder.

## Test

`tests/cli/test_import.py`, `test_an_interrupted_import_leaves_no_draft`.
