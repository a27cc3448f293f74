# C33: A restart of the host or the towers loses the reading for the run before

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

A host was cut off across the end of a run, was restarted, and came back in the next. The first run was `incomplete` for ever.

## Cause

A successor reports readings only for a run that its predecessor left unfinished, and towers keep earlier runs' starts in memory only.

## Fix

That of [C30](C30-cut-and-reboot.md): the phones are `cut_off`. We first had every successor report a reading for the run before. But each restart between two runs
would then add a record to a run that may have been fetched and dropped.

## Cost

Those phones lose their layers.

## Test

`tests/cases`, case C33, and with `--towers`.
