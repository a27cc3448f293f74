# S321: With many receivers to a core, a cut of 1.2 s costs outcomes

Status: open
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Kestrel Arena ran at a spread of 950 ms with `--fit`, on 40 receivers to a core. Three cuts of 1.2 s cost 0.3 to 1% of ten segments' outcomes, and one such run was `broken`.
With one receiver to a core they cost nothing.

## Cause

The block is published after its opening, so every wave that is overdue starts at once. [Two cures](../late-waves.md) did not work.

## Test

`tests/cases`, case S321.
