# M308: "No signal would have been good enough", of a group that a good signal would have kept

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

In 300 segments of the full match with `--best-effort`, it was said of a group whose target was shed in less than 1% of them.

## Cause

Shedding is also blamed where it only tips the balance, and had one sentence for both.

## Fix

They are two findings. The sentence stays with the groups whose shed outcomes alone break the promise.

## Cost

None.

## Test

`test_no_signal_is_good_enough_only_where_shedding_alone_breaks_the_promise` in `tests/cli/test_report_page.py`. It
also plays the same plans on a perfect signal.
