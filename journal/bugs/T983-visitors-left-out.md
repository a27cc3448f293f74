# T983: The page's column of phones leaves out visitors

Status: fixed
Found by: an independent tester, a model.

## How it showed

A group had 6 phones and 18,900 outcomes in 600 segments.

## Cause

The column gave the group's own phones, but the outcomes of all who came.

## Fix

It gives the visitors beside them.

## Cost

None.

## Test

`tests/cli/test_report_page.py`, `test_visitors_are_counted_beside_the_phones`.
