# B226: Without `schedstat`, a pause across air time is a slow resumption

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

A ready host was stopped from before air time until 4 s. The run was `broken`: it "took 5 segments to resume".

## Cause

On such a kernel a pause is only a stall, and only pauses began the count anew.

## Fix

A stall does so too, for the host and its receivers. It still does not lessen what the host owes.

## Cost

On such a kernel, a start that overload holds up in stalls does not count as slow.

## Test

`tests/cases`, case B226. `ContactLogTest.AStallThatMayHaveBeenOverloadIsNoExcuse`.
