# T982: The report of an interrupted run blames the hosts

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A local run of 30 s was interrupted after 12 s. It said "Length 30 s", listed all hosts as having fallen short, charged the unplayed segments to
"No known fault", and advised a write-off.

## Cause

The verdict had no notion of a run that ended early.

## Fix

A run is cut short if the reports of all towers and hosts stop before its end. In its last seconds the towers have finished, so the log says it too. What it
lacks from then on gets one reason of its own, and is no unexplained harm. That also serves `stop`, a replaced run and a killed command. A host that fell
silent earlier is still named. The ruling, `unreported` and `unreported_hosts` are as they were.

## Cost

None.

## Test

`FaultCostsTest.TheEndOfARunThatWasCutShortIsNobodysFault`, and case T982 of `tests/cases`.
