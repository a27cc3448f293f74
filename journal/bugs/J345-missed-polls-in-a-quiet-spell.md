# J345: Missed polls are refused where the rate varies

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

Running totals, or counts that catch up, were refused for skipping rows, and `skips` then invented losses. That happened
in 802 of 3,628 generated files with missed polls. Release 0.4.0 read them.

## Cause

A row made up for as many rows as it held of the whole file's median. In a quiet spell that is too few.

## Fix

Where the logger is seen to catch up, a row that stands out may have had the rate of its quiet neighbours. That reading
holds only if it explains every skip of the file. It left 200 of those files wrong, nearly all as refusals or with
losses too high, which is J258. All 1,762 files with true outages read as before.

Two wider rules failed. Letting any row have that rate hid an outage of one row in one file. Taking all running totals
to catch up hid one in 9 of 115 files.

## Cost

A time that skips beside counts is read a third time. One of the files that were refused now leaves out a row that
equals a sum by chance, with a note.

## Test

`Traces.PollsMayBeMissedInAQuietSpell`.
