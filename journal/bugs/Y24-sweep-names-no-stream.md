# Y24: A sweep names no stream, and its exports mark no infeasible point

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

The layers of three streams were "layer 1" to "layer 8". Only a tooltip told that a point's budget was too small, so a saved SVG or CSV showed such a point like any other.

## Fix

Each layer of a point has its `stream`, as in `plan --json`, and the page calls it "goal-cam 2". The columns of `sweep.csv` keep their documented numbers, and gain `layers.N.stream`.

A dot whose budget is too small is crossed out, and the legend says why. A saved CSV ends in a column `feasible`.
A rival is judged by its own smallest budget. Its tooltip had used the layered plan's, which called unicast feasible at a quarter of its need.

## Test

`tests/cli/test_sweep_page.py`, `test_layers_go_by_their_streams_and_too_small_a_budget_is_marked`.
