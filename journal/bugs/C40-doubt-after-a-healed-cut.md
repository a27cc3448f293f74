# C40: For 3 s after a cut has healed, a host that dies with a parent is in doubt

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

A host was back from a cut, and had delivered everything. It died 2 s later, together with a tower. Two segments of its gap were `in_doubt`.

## Cause

It told its parents of trouble for 3 s after the last late batch, so that collectors that lag would not get two marks for each segment.

## Fix

Trouble ends 0.25 s after the last late batch. Only trouble that recurs within 10 s lingers.

The tester proposed that a later batch should end the watch. But new trouble within those 3 s makes no new mark, so the parent's death would then
leave a false `down`.

## Cost

Two more marks from each parent when collectors begin to lag. After a second outage within 10 s, the 3 s remain.

## Test

`tests/cases`, case C40.
