# J60: Rows of counts that sent nothing vanish at the start of a file

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

Thirty rows of `0,0` before twenty of `100,0` read no loss, though in mid-file or at the end they are an outage.

## Cause

A row was quiet only against the mean of those before it.

## Fix

The first rows are held against the usual row of the file. One or two pass, since a recording often begins before its
sender.

## Cost

A recording that began long before its sender reads an outage, with a note, until those rows are removed.

## Test

`Traces.SilentRowsAtTheStartAreAnOutageToo`.
