# L37: `empty` is ignored beside `skips`, and does nothing for counts beside a time

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With both keys, an outage at the end was dropped: 300 lost of 2,700, for 600 of 3,000. Rows such as `100,,` could not be
read at all.

## Cause

The two keys were two branches of one `if`. The reader of counts never looked at `empty`.

## Fix

Empty rows that stand for packets take their time, so the clock sees no skip there, and both keys apply. A row with a
time and no counts is an empty row.

## Cost

None.

## Test

`tests/cases`, case L37.
