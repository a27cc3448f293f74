# O53: A fetch never ends when the operator's disk is full

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

The directory had every plan and lacked reports, and its disk filled. `report --cluster --wait 2` was still running after 25 s.

## Cause

A fetch goes on past `--wait` while reports are arriving. Those that the disk refuses arrive again and again.

## Fix

Arrivals extend the wait only while the disk takes them. The command then names the disk, and ends with status 4.

## Cost

None.

## Test

`tests/cases`, case O53.
