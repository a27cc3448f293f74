# L41: Beside whole seconds, an outage of up to 1.4 s vanishes

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

At 50 rows a second, two outages of 1.2 s read as no loss. With `skips`, outages of 2 s read as 1.3 s.

## Cause

Each second had to lack three quarters of its rows by itself, and an outage lies across two.

## Fix

The least skip follows from how much the file's own seconds vary. Short seconds in a row are one outage.

## Cost

None.

## Test

`tests/cases`, case L41.
