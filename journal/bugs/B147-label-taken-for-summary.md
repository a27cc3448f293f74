# B147: A segment labelled `OT`, `replay` or `avg` is called a summary

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Sound tables of sizes were refused. The fix of L39 made this.

## Cause

Any label with a digit counted as a number of its row, and `avg` marked a summary however often it came.

## Fix

A column numbers its rows only if no cell comes twice. A statistic's name marks a summary only if it comes once.

## Cost

None.

## Test

`tests/cases`, case B147.
