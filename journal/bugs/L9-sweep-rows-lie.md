# L9: Rows of `sweep.csv` name values that their points did not have

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

With `--vary group.near.loss=0.01,0.3` before `--vary 'group.*.loss=0.1,0.2'`, the table showed that this group's loss costs nothing. `--phones` rescaled a varied `phones` likewise.

## Cause

Keys were compared only as text, and a later change overwrote an earlier one.

## Fix

A scenario's document remembers where each change put its value. A `--vary` that leaves nothing of an earlier option is refused, whether it
overwrote the value or removed it as a rival. So are `--phones` beside a group's varied `phones`, and `--seed`, `--segments` or `--phones` beside a
`--vary` of that key.

We first refused a `--set` that a later one replaces too. But the manual allows that, and the page's advice is meant to be added to a command that has others.

## Cost

Such sweeps end with status 2. `Grid.SeveralKeysGiveEveryCombination` had pinned that `--vary seed` silently wins over `--seed`, and now demands the refusal.

## Test

`tests/cases`, cases L9 and F11.
