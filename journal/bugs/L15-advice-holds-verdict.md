# L15: After an event breaks a run, the verdict is held back for minutes by the page's advice

Status: fixed
Found by: independent testers of the library and outputs and, as W2, of a user's real work. Both are models.

## How it showed

`run --wait 15` ended 54 s after its last deadline, in silence. Until then a pipe held the first 8,192 bytes of the verdict. One
`report` had not ended after 15 minutes.

## Cause

The verdict was not flushed before the page was made. The page's advice makes any number of whole searches, at budgets of up to 200,000 slots.

## Fix

The verdict is printed and flushed first, with the line that names the page, so that a reader who stops at the first line costs
nothing. Then the page is written without advice, and the live view ends on it. A child process, `layercast advise --bounded`,
searches meanwhile under a progress line. The page is written again if it succeeds. Otherwise the page and a note say so.

| Option | Why not |
|---|---|
| Cap the budget at a few times the scenario's | It bounds one factor of the work. Many spots or sizes are slow at any budget, and "no budget is enough" would become false. |
| Stop the planner from inside | Every loop of the core would need a check, and the core has no clock. |
| A thread that is left behind | It would run on through the destructors of statics. |
| A fixed time | On a busy or slow machine, advice that works today would vanish. |

So the bound is on CPU time, and is measured in plans of the same run: 15, within 20 to 120 s. `half-time.toml` needs about 5. In
`run` the search also ends with `--wait`. W2's `simulate` now ends after 56 s of CPU, which is 13 times its `plan`.

## Cost

Each advice costs one more plan. Advice that took longer than the bound is no longer on the page, and takes `layercast advise DIR`.
Whether an advice near the bound is found can differ from machine to machine.

## Test

`tests/cases`, cases L15 and W2. `tests/cli/test_advice_page.py` still gets every advice.
