# J70: The page of a run that is in doubt does not draw

Status: fixed
Found by: the fixer of the pages, who is a model, by reading.

## How it showed

The reason `in_doubt` had no entry on the page, so its script would stop at the first finding. With one, the headline said that results are missing, as it did
for a group that was never present. It was never released.

## Cause

The verdict gained a reason and a cause, and the page knew only the cause. It also took every share below the promise for a broken one.

## Fix

The headline names the reason for `incomplete`. A group that is short only by misses in doubt is listed under that reason, and not as fallen short. Misses in
doubt never rank first among a group's causes, so they cannot hide the one that broke the promise.

## Cost

None.

## Test

`test_misses_in_doubt_neither_break_a_promise_nor_hide_what_did` in `tests/cli/test_report_page.py`.
