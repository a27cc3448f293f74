# L70: Among flags, `where` takes the losses away, also with `skips`

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `where = { status = "ok" }`, a log of flags read 0 lost for 448. With `where = { tech = "LTE" }`, 3 s of `NO
SERVICE` vanished. Release 0.4.0 does the same.

## Cause

Rows that `where` left out excused any leap of a time or number, whatever their flags said.

## Fix

Rows of flags or counts that were left out excuse no leap if all of them are lost. So the file is refused, and `skips`
counts them. Flags are also refused if `where` leaves out all their losses and nothing else. A stretch in which some
packets arrived is still one that the user chose to leave out.

## Cost

Each row of a table takes 4 bytes more.

## Test

`tests/cases`, case L70.
